# `serve` refused what `restripe` had made of a spare's disk

**Found by** an independent test of the operator's commands.

**How it showed.** A run had begun with `format --again`, and a spare had since taken stripe 0. After `restripe`, machine 0 called its new disk one from before the run was started over, and told the operator to move it away.

**Cause.** A spare is never formatted, so its store counts no starts. Only its claim says [which start it is from](spare-of-an-earlier-start.md), and `restripe` didn't read that.

**Fix.** The new disks get the latest start that any named store or claim records.

**Test.** `test_a_spares_disk_of_a_run_that_was_started_over_is_served_once_restriped`, with the old head's disk and without.

**Cost.** None.
