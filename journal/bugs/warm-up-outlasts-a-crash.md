# A site that warmed up while its hub was down was limited

**Found by** an independent test of [the fix for wrong rates in an outage](wrong-rate-hides-in-an-outage.md). The bug is older than that fix, whose first form made it far more likely.

**How it showed.** A hub crashed early in a warm-up, and a site's peers had left or came back late. The site's steps mostly agreed, and its long update was limited to 0.2.

**Cause.** A restarted hub took all peers that it recalled to be pausing. And it held new work to the largest size from before the crash, which a warm-up soon leaves behind.
Such a limit stands until a peer works again, or until the peers are forgotten.

**Fix.** A member's record has two more facts.

| Fact | Use |
|---|---|
| No peer worked or paused when its last work came | A restarted judge then expects none back, and treats the member as it did before |
| The steps that it has made, `n` | In `k` more steps, a linear warm-up has a mean rate of at most `1 + k / 2n` times the last known one. Work that no peer witnesses gets that much more room |

**Not built.** Recording each site's leaving, the first idea, would miss peers that died or were cut off, and a site that has left is in no more tallies.
Letting absent peers limit nobody would admit a rate of any size, at any time in the run.

**Cost.** Up to 7 bytes in a record, and a site's record is written again whenever its steps have grown by half. In a young run, a wrong rate in an outage has more room:
2.5 times as much for 300 steps after the first 100, and 1.015 times after the first 10,000.

An independent test showed that cost. With a constant rate, a crash at step 100 and an outage of 500 steps, a site with 100 times the rate passed in 3 of 3 runs, where it had been limited.
Its long update became its past, so 96 updates counted in full. With the crash at step 400 it was limited. The fix stays, since that takes two faults at the start of a run, and the old bug took one.
Giving the room only to a member whose size was rising needs another stored figure, and is untried.

**What stays.** A schedule may jump during the outage, to over 5 times any rate before. If its steps agree, the first site back is limited until a peer is back too.
That update is the same as one with a wrong rate, and the hub has no other. Peers that left in the last version before the crash also still count as pausing.

**Tests.** `SizeLimit.AnOnlyMemberThatWarmsUpWhileItsJudgeIsDownIsNotLimited` and the four after it. The last two are expected to fail.

**Ended** in 0.5.0. [The recipe](../recipe.md) replaced the size limit, and the tests above went with it.
