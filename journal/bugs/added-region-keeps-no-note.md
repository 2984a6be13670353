# A machine that was never formatted admitted no site after a reboot in a cut

**Found by** an independent test of the core. [The fix for disks of an earlier start](other-history-is-served-at-start.md) caused it, and 0.3.0 doesn't have it.

**How it shows.** A region is added as the manual says, with no `format`, on a machine without the package. The hub is cut off and reboots, and its site's job starts again. The site waits until the cut ends.

**Cause.** A hub that can't prove its disk current serves new sites only if the machine has a note of the history. Only the package and `format` make the note's folder.

**What failed.** Hubs at first made that folder themselves. A test of the chart requires that a hub writes nothing to DIR, so that was taken out. The manual now has the step.

**Why the cause stays.** Without it, such a hub may give a site the weights of a run that was started over, which is worse than a wait.

**Test.** `test_a_machine_that_was_never_formatted_admits_a_site_after_a_reboot_in_a_cut` is expected to fail.

**Since 0.5.0.** The note is gone, since [an id for each start](../starts.md) keeps the sites of a new start from an old disk. `test_a_machine_with_only_its_disk_admits_a_site_after_a_reboot_in_a_cut` passes.
