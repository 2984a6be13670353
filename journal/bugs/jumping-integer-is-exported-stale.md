# An integer buffer that jumps up and down is exported stale (open)

**Found by** the project's own trials of training code. A queue's position stays at its site, with a warning, and the export has the value from before it jumped. Counters that only rise are exported.

**Cause.** The mean of two sites' positions may be no valid position.

**Considered.** Now that [buffers travel as values](buffers-add-up.md), each tier could take an integer from its heaviest writer, and not average it. Stripes would have to know each buffer's type, and a
rebase would have to leave such values alone. The position would still not belong to the queue beside it, which is a mean of all sites'. It was not built.

**Test.** `test_a_position_that_goes_round_is_exported_as_its_only_site_left_it`, which is expected to fail.
