# A spare from before `format --again` fenced the new run's head

**Found by** an independent test of the operator's commands.

**How it showed.** A spare that had held stripe 0 came back after the run was started over. Its old claim beat the new head's, and there was no version in 30 s.

**Cause.** A disk's start is counted by its machine's own formats, and spares are never formatted. Claims didn't say which start they were from.

**Fix.** Machine 0 tells the others its start. A spare stores that with its first claim. If machine 0 is of a later one,
the others ignore the spare, and it exits with the usual refusal.

**A wrong first fix** took the highest start of any formatted machine. An independent test showed that a replaced machine counts fewer formats than
its neighbours, so a serving spare that had heard only that one was refused once it heard another.

**Not taken.** Counting stripe 0's marks in the cluster folder passes the finder's script, but separate machines don't share them.

**Test.** `test_a_spare_from_before_format_again_is_refused_and_fences_nobody`. The finder's script has two replicas, where [no spare takes stripe 0](two-replicas-fork.md)
any more. A second reader's copy has three, and also requires the refusal. It fails on 98bbdac, and passes now.

**Cost.** One more record in `claim.hw`. A spare's disk from an earlier release has none, and is taken to be of the present start.
