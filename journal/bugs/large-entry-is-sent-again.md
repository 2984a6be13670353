# A large ledger entry was sent again and again on a thin link

**Found by** reading, during [another fix](messages-grow-with-the-data.md), and then shown on three real hubs. The entry of version 0 lists every tensor, so a model of many tensors shows it best.

| Time to version 3 | Before | Without the repeats | With all three fixes |
|---|---|---|---|
| 2,000 tensors at 0.5 Mbit/s | 61 to 63 s | 19 to 24 s | Not run |
| 4,000 tensors at 0.2 Mbit/s | Not run | None in 150 s | 69 to 81 s |

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Heartbeats overtake a message of over 4 KiB. The leader took each answer for a sign that its proposal was lost, and queued it again four times a second | The mesh drops a large message if the same bytes are still on their way to that hub, as it does a parcel. That also covers promises, which repeat a vote |
| A manifest that stayed open for 10 s ended its ballot. The next ballot queued it again, behind the last copy, for ever | The leader also allows the time that the thinnest budget needs for those bytes |
| Until the leader picked first weights, each report listed every tensor | That list is repeated within a quarter of the link, and the leader keeps it |

Only timers and duplicates changed, and the models in `spec/` already allow any timing and any loss.

**A wrong guess.** We first meant to let `Proposer::OnAck` back off. That would have left the promises, and any such loop in future.

**Tests.** `OutboxTest.IgnoresALargeMessageThatIsStillOnItsWay`, `Agreement.ALargeManifestKeepsItsBallotForAsLongAsAThinLinkNeeds` and `Bounds.AnOfferOfManyTensorsIsRarelyRepeatedAndTheLeaderKeepsIt`.

**Cost.** A manifest whose payload is lost is given up half a second later for each kilobyte that it has.
