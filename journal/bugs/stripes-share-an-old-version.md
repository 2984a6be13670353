# `verify --export` saved nothing from stripes that shared only an old version

**Found by** an independent test of the operator's commands, as a lead.

**How it showed.** In 4 of 6 copies of a running hub with two stripes, it said that the disks rebuild no version. Both had a pinned one. That command is the last resort when a majority is gone.

**Cause.** Each stripe replayed only its newest chain of steps, and the chains didn't overlap.

**Fix.** It exports the newest version that every stripe rebuilds, from whichever checkpoint, and from whichever of the named disks. A replaced machine may have a pin that its successor lacks.
All of 14 copies of running hubs were then exported.

**Test.** `test_stripes_that_share_only_an_old_version_are_exported_with_that`.

**Cost.** None.
