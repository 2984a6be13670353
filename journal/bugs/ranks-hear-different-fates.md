# A site's ranks heard different fates

**Found by** an independent record of sites' requests under faults, once.

**How it showed.** One rank was cut off, and then its hub was killed. Rank 0 heard `refused_closed`, and rank 1 `refused_update` for unequal steps.
The site dropped 65 later steps, and rank 0 was given no reason.

**Cause.** Each rank decided an update's fate from what it alone had heard. There were four ways to differ:

| What the ranks had heard | Before | Now |
|---|---|---|
| One had its credit from the lost hub, and one had not | The first gave the update up. The second offered its part alone, and the refusal reset the site | Both hear `refused_closed`, and later steps are kept |
| One had its refusal from the lost hub | The other heard `refused_closed` | Both hear the refusal and its reason |
| One had no part in a refused update | It heard nothing, and its `leave` succeeded | It gets a fate of no updates, and its `leave` fails too |
| One sealed before the news of a third rank's restart, and one after | `refused_closed` and `refused_update` | Both offer their parts, and the hub refuses them |

**Fix.** A rank's hello says what it knows of its newest update, which all ranks name by the steps before it. When all ranks have come, the hub passes that
on. It calls no update lost until then. Only the newest update can be in doubt, since a hub calls again only after its answer.

**Tests.** `Ranks.BothLoseAnUpdate...`, `Ranks.BothHearARefusal...`, `Ranks.StartAgainIfOnlyOneOfThemSeals`, and three of `SessionTest`. The simulator and the audit now compare the ranks' verdicts.

**Wrong guess.** I had not thought of the last row: the simulator's new check found it in 3 of 250 seeds. I first had a rank drop what it sealed after such news,
with a proof that the restarted rank could have no part in it. That failed 1 seed in 30, since a peer's vote to seal may rest on a call of its old connection.
Taking the site's own decision out mended it: 600 seeds pass.

**Open.** A rank whose update is in no version, and whose peers have ended, gets no fate, since they might have heard a refusal. Its `leave` fails at its time limit.
`test_a_rank_learns_its_updates_fate_though_its_hub_and_its_peer_ended` is expected to fail. Its rank had no receipt, and no fate after 80 s. One that had its receipt did learn of the loss.

**The rank can't know the reason there.** Take two runs in which rank 0 has sent its part, and has heard nothing. In the first, the hub dies before it judges the update. In the second, it refuses the update, tells only rank 1, and dies.
Rank 1 then ends. A refusal reaches the ledger only with the next delta, so rank 0, the ledger and the next hub are the same in both runs. Yet rank 0 must hear the refusal in the second, and there was none in the first.
To hold every refusal back until the ledger has it would mend that, but a cut-off region's broken site could then never start afresh.

We took that for a true limit, and gave P2 an exception. It isn't one, so the exception is gone: once the update is too old for any version, "in no version" is true in both runs.
To say so needs a new verdict that every rank would hear in place of a hub's own reason, or ranks would differ again. An update without credit also needs its age, which only a credit carries today. Neither is built.

**An attempt to let `leave` fail sooner.** Once a hub with a late enough incarnation doesn't list the update, it is in no version either way. We made that the outcome of `leave`, with no fate yet.
A rank whose peer only dialled 5 s later than it then ended with no fate, and with another reason than its peer's. Without the change, it hears the refusal. The change was undone,
and `Ranks.OneThatLeavesWaitsForTheRefusalThatOnlyItsLatePeerHasHeard` guards against it. A peer that is late looks like one that has ended, so any shorter wait is just another time limit, which the caller can set.

It would not have helped the expected failure either. That rank's hub was stopped before it gave credit, so the update could still count if the peer came back.

**A fifth way,** which the simulator found once its seeds were drawn anew. A rank met another head of its region, and then the first one again, which had refused its update meanwhile. The rank had given that receipt up, so it was not sent, and only its peer heard the refusal.
A rank's hello now asks for the receipts of such updates too. `SessionTest.AsksTheOldHubAgainForTheReceiptOfWhatItMayHaveTaken` is the test.
