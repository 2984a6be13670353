# A hub refused the right cluster file after one start with a slip

**Found by** an independent try to break the fixes to revocations and removals. One of those had caused it.

**How it showed.** A hub started once with a misspelt region, and the others refused it. Given the right file, it exited, and asked for the mistake back.

**Cause.** It recorded the regions of whatever file it had, and took that record for the run's history.

**Fix.** It records a region once the ledger has given it an incarnation, or the file removes it, since a removal must hold on spares too. Until then the region has no books to lose.

**What failed.** Recording them once the hub had heard a leader. A lone replica always hears one, and so does a hub that connects in the second before the others read their new file.
Recording only removals would let a dropped table give one region's books to another.

**Test.** `test_a_slip_that_the_other_hubs_refused_may_be_put_right`, `test_a_slip_that_no_other_hub_refused_may_be_put_right` and `test_a_hub_refuses_a_file_that_drops_a_region_with_books`.

**Cost.** Workers and spares record only removed regions.
