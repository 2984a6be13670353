# The audit's checker missed a planted lie on starved cores (open)

**Found by** two runs of the audit's tests on four cores, beside other load.

**How it showed.** `test_the_checker_catches` failed once in each, for "lost at a stop" and for "drained early". The records weren't kept.

**Cause.** Not established. Those lies need a receipt in a hub's last 3 s, and a drain that succeeded. The second run seems to have made an audit in each of its workers, as happens without `--dist loadgroup`.
Three audits at once on three cores passed those tests, and neither has failed in CI.
