# Newcomers that warmed up got the run's first site limited

**Found by** an independent test of weighing. 10 to 33 of that site's updates were limited, down to 0.04, though their size never changed.

**Cause.** Peers counted as warming up only in a round with a new peak. In a long warm-up, noise is larger than a round's growth.

**Fix.** Peers are warming up while their size is over 1.2 times its mean so far.

**Test.** `SizeLimit.NoiseInALongWarmUpOfNewcomersDoesNotLimitTheFirstMember`.

**Cost.** A first site that does have a wrong rate is doubted only after three times its peers' warm-up.
