# Fetching kept versions put a thin hub behind again and again

**Found by** the simulator, with `--uneven`.

**How it showed.** Four thin hubs of 32 each caught up and fell behind by up to ten versions, for all of 900 s.

**Cause.** A hub that is level fetches the kept versions that it lacks. It asked every peer for a window's worth at once, and new versions
waited behind those. It then passed over them by a checkpoint, and so lacked other kept ones.

**Fix.** All peers share one window of 0.8 s of the link for kept versions and other repairs.

**Test.** `FetchingTest.AllPeersTogetherOweARepairLessThanASecondOfTheLink`.
