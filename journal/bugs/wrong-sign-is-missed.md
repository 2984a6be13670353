# A wrong sign that begins late can escape the quarantine (open)

**Found by** a trial of the manual. `examples/gpt` ran in regions of 3, 1 and 1 sites, and one lone site negated its gradients from about step 100.

**How it showed.** The site was never quarantined in 5 of 7 trials, and in another it was released while still broken. Its own loss rose to 80, and `status` said that the versions were in doubt.
In four seeds of `bench/client/broken.py odd=flip,who=region,sites=2+2+2,steps=300`, a flipped region of two sites was found twice, half found once, and missed once.

**Cause.** In the one trial that we traced, its agreement with the other regions fell from 0.18 to between 0 and -0.05, and stayed there. It ran off in a direction of its own before it was ever their opposite.
[A sound region with another language](../broken-members.md#regions) reaches -0.07, so a lower bar would strike that first. [A slow site's wrong sign](slow-site-is-quarantined.md) is missed too.

**Not fixed.** The site's own loss would tell the two apart, but the jury uses no reported loss. There is no test.
