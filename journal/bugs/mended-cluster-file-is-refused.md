# A hub refused the right cluster file after one start with a slip

**Found by** an independent try to break the fixes to revocations and removals. One of those had caused it.

**How it showed.** A hub started once with a misspelt region, and the others refused it. Given the right file, it exited, and asked for the mistake back.

**Cause.** It recorded the regions of whatever file it had, and took that record for the run's history.

**Fix.** It records them once it has heard a leader, or if the file removes a region, since a removal must hold on spares too.

**Still open.** A slip is recorded if no other hub refuses it: at a lone replica, or if the hub connects in the second before the others read their new file. The finder's script
does that, and still fails. The error now names the record to delete. Recording only removals would end this, but would let a dropped table give one region's books to another.
Recording only the regions that the ledger has seen is untried.

**Test.** `test_a_slip_that_the_other_hubs_refused_may_be_put_right`. `test_a_slip_that_no_other_hub_refused_may_be_put_right` is expected to fail.

**Cost.** Workers and spares keep no record until a region is removed.
