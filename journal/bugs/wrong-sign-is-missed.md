# A wrong sign that begins late can escape the quarantine (open without a reported loss)

**Found by** a trial of the manual. `examples/gpt` ran in regions of 3, 1 and 1 sites, and one lone site negated its gradients from about step 100.

**How it showed.** The site was never quarantined in 5 of 7 trials, and in another it was released while still broken. Its own loss rose to 80, and `status` said that the versions were in doubt.
In four seeds of `bench/client/broken.py odd=flip,who=region,sites=2+2+2,steps=300`, a flipped region of two sites was found twice, half found once, and missed once.

**Cause.** We recorded all that the hubs' juries heard, and replayed it. A flipped site is its peers' opposite only on the same weights, and a lone site takes its region's model with it.
In one trial its loss went from 2.1 to 11 in 12 steps, about as long as its momentum takes to turn. From then on its stints agreed with each other by 0.95, and hardly at all with the other regions.

| The lone site | Its lowest agreement with the other regions |
|---|---|
| Flipped at step 100 | -0.09, but past the bar for only one stint before the 20 steps of a sudden turn had ended |
| Flipped at step 150 | -0.11, and quarantined after 33 steps |
| Flipped at step 230 | -0.03 in the next 100 steps |
| Russian, Japanese or C headers, in ten runs | -0.01 to -0.04 |

The bar is at least -0.07, which [a sound Russian region reached in another model](../broken-members.md#regions). [A slow site's wrong sign](slow-site-is-quarantined.md) is missed too.

**The release.** In quarantine, the region's model recovered, but one flipped step took the site's loss from 2 to 12 again. After 32 steps its mean agreement was -0.02, and it held a course.
That is the way out for a sound site with other data, and a site that takes it isn't tried for its sign again until it has agreed. Closing that way would make a wrong quarantine last for ever.
After an operator's release, the site has already run off, and so shows no sudden turn.

**With two neighbours,** the same GPT's flip was found in 1 of 8 trials. Its mirror was -0.43 to -0.76 where the bar is about -0.68, and that of other data reached -0.39.
Sites that ran freely also had shares of up to 0.67 in single stints, which raises the bar.

**What we tried.** With the mirror's bar at 0.8 times, replays found the first five flips, and struck none of 50 sound runs. A sound site was first struck at 0.5 times.
So we lowered the bar to -0.55 for a share of a third. It found none of three new flips, so we took that back: it spent the sound sites' margin, and still couldn't be relied on.

**Fix.** The jury now [heeds the site's reported loss](../sound-evidence.md#a-wrong-sign). It found 6 of 7 new flips, whole regions too, and released none. It missed the slow site's.

[A trial](../sign-trials.md) then replaced that rule. It found 10 of 10 new flips, with a slow site and a flat loss from the first step among them.

**Cost.** A site that reports no loss is no longer quarantined for its sign. Its updates are those of a sound site with the opposite goal.

**Tests.** `SignTrial.*Flip*`. `SignTrial.KnownBugAFlippedSiteThatReportsNoLossIsFound` is expected to fail.
