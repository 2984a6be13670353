# A handover lost the running mean that `drain` had named

**Found by** an independent test of the operator's tools.

**How it showed.** `drain` said that the version before the closing stays until training goes on. If the closing version was a checkpoint, a spare that took over lacked the version before it.

**Cause.** That version was only recent, and not kept.

**Fix.** The leader of a drained run keeps the version, and `drain` waits until a majority has stored it. It doesn't count toward `history` until another version follows, and is then thinned like any other.
A pin for each drain would have used up the 32 pins, and the disks.

The first try made a drain drop most recent versions, since hubs keep steps only behind their last two checkpoints. The running mean's doesn't count among those.

**Cost.** A drain writes one more checkpoint.

**Test.** `test_each_drain_keeps_its_running_mean`.
