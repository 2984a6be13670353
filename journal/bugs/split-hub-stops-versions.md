# A split inside a striped hub stopped a bare majority

**Found by** an independent test of the core.

**How it showed.** One of three regions was down. Another had two stripes and two spares, and split into two hubs. There were 0 to 7 versions in 40 s, against 102.

**Cause.** [The rule that turns a rival away](unheard-spare-stops-versions.md) held only for stripe 0. The two workers took the other regions' sessions from each other.

**Fix.** A worker has its head's [rank](rivals-take-each-others-sessions.md), and the lower one stands aside. The finder's script made 104 versions.
A first fix, which gave the old rule to every stripe, made 110.

**Test.** `test_of_two_hubs_in_a_split_region_one_that_cannot_recover_stands_aside_whole`.
