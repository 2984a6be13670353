# The Lookahead of timm took back other sites' work

**Found by** an independent test of the clients.

**How it showed.** Nothing raised, and a bias that only another site trained ended at 0.26 in place of 0.37.

**Cause.** It makes its slow weights only at its first pull, and keeps them in the state of the torch optimizer that it wraps. The wrapper doesn't search torch's own optimizers, whose copies, such as ASGD's, are harmless.

**Fix.** A class named `Lookahead` is refused at its first step, unless the site has `masters`. Another class that hides its copy in the same way still goes unnoticed.

**Test.** `test_lookahead_is_stopped_though_it_has_no_slow_weights_yet`.
