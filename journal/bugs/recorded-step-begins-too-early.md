# A Python site's record dated a step before the merge that it began from

**Found by** CI on a busy machine. `test_a_script_runs_as_the_sites_until_it_ends` said that work from version 23 had been applied on version 28 with no discount, which breaks P3.

**Cause.** The lab takes a step to be trained from the newest version that its site had seen when the step `began`. A Python site wrote that time before the previous step's merge. If the
process stalled in between, it merged and trained from a newer version than the record showed. The hub's discount was right.

That run's record wasn't kept, so this is inferred. But a stall of 0.7 s at that very place gave the same message in 3 of 3 runs, and in none of 3 after the fix.

**Fix.** A step begins when the call that ended the one before returns, as in the lab's C++ site. The check is unchanged.

**Test.** `test_a_recorded_step_begins_after_the_merge_before_it`.

**Cost.** None.
