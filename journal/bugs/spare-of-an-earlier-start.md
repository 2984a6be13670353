# A spare from before `format --again` fenced the new run's head

**Found by** an independent test of the operator's commands.

**How it showed.** A spare that had held stripe 0 came back after the run was started over. Its old claim beat the new head's, and there was no version in 30 s.

**Cause.** A disk's start is counted by its machine's own formats, and spares are never formatted. Claims didn't say which start they were from.

**Fix.** Each machine tells the others its start. A spare stores the one that it has heard with its first claim. If the formatted machines are of a later one,
they ignore it, and it exits with the usual refusal.

**Not taken.** Counting stripe 0's marks in the cluster folder passes the finder's script, but separate machines don't share them.

**Test.** `test_a_spare_from_before_format_again_is_refused_and_fences_nobody`.

**Cost.** One more record in `claim.hw`. A spare's disk from an earlier release has none, and is taken to be of the present start.
