# An old drain came back by itself

**Found by** three independent tests, of stripes, of the data path and from outside. A trial of their fix showed one more case.

**How it showed.** A head crashed during a drain, its spare took over, and the operator resumed. When the first machine became the head again, its
region was drained, and no work of it counted. The same followed a stop of a head that was waiting for a stripe. And `resume` said that a hub that was
down would resume when it started, which one that had crashed didn't.

**Cause.** The mark in the runtime folder said nothing of whose drain it was, and only a running head removed it.

**Fix.** A machine removes the mark when it is asked to stop, and when it isn't the head. That misses a head that was down for all of its spare's
time. So the mark holds the highest incarnation that this machine's own starts can account for, and a higher grant ends the drain. `resume` now says
to run it again for a hub that is down.

That mark is gone, since [the ledger now records drains](drain-ends-without-resume.md).

**Test.** The first four tests of `tests/cli/test_drains.py`.
