# The audit's checker missed a planted lie on starved cores (open)

**Found by** two runs of the audit's tests on four cores, beside other load.

**How it showed.** `test_the_checker_catches` failed once in each, for "lost at a stop" and for "drained early". The records weren't kept.

**Cause.** Not established. Those lies need a receipt in a hub's last 3 s, and a drain that succeeded. The second run seems to have made an audit in each of its workers, as happens without `--dist loadgroup`.
Three audits at once on three cores passed those tests, and neither has failed in CI.

Five more audits on two cores, three or seven at a time, passed both too. Of the seven, five never reached version 3, and one broke P6 by a wait of 12 s for a round.
Beside a model checker on four cores, `test_every_promise_holds` once failed P5, and `test_a_burst_in_one_host_s_counters_breaks_p8` failed once. Those records were lost too.
