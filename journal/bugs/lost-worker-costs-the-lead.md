# A head that lost a worker during a vote fell silent

**Found by** reading the code of [shifts](../shifts.md).

**How it showed.** The head sent no heartbeat until the next worker came, and so lost the lead.

**Cause.** A promise or a vote waited without end for every worker to take its stamp, on the thread that also leads.

**Fix.** A vote waits one heartbeat. After that it stays on the disk, and counts once all workers have the newest stamp. Until then the head gives no promise and no testimony, and doesn't campaign.
In `spec/vouch.pml`, the newest stamp now stands for all earlier writes.

**Not taken.** To never wait, and count each vote at a later event. The usual vote would then need one more wake of the thread.

**Tests.** `Witnessing.*` and `Witnesses.AfterAWaitInVainTheyAreAbsentUntilAllHaveTheNewestStamp`. They use the new calls, so none was seen to fail on the old code.
On real hubs, pausing the leader's worker during a `pin` cost the lead in 2 of 6 tries before, and in none after.

**Cost.** None was seen. A worker that is lost in the middle of a promise still holds the head up, which leads nobody at that time. One that is lost in the middle of a testimony can still cost an election.
