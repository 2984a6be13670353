# Changing the voters while a run goes on

## The problem

A member that left for good took its vote with it. With three voters and one gone, the next reboot stalled everyone, and the only
cure was to export the model and start again. A voter's number was its place in the cluster file's list, and ballots, crash vectors and tenures all used that number.

## Options

One manifest is open at a time, so each index has exactly one set of voters, and joint consensus is needless. The hard part is recovery:
an old or empty disk knows an old set.

| Option | Outcome |
|---|---|
| Carry promises, epochs and tenures across a change, by region | Rejected on paper. An epoch is known to a quorum of one set, and we found no short argument that it still meets every majority two changes later |
| Make a voter a disk, and a takeover a change | Not built. See the last section |
| **Each set runs the protocol afresh** | The existing models hold for each set as they are. What is new is one function, `Acceptor::BeginAgain`, which gives a disk its first state |

The design review advised that every newcomer run a full recovery. That deadlocks in the very case that the feature is for. Take three voters with spares, one
of them dead, and promote a fourth. Its recovery needs three other voters, and only two live. The run then needs the newcomer's vote, and stops for good.
So a newcomer votes at once if a leader has confirmed its ledger since its disk was last in doubt. The change names one machine, since two machines of a region can both be confirmed.
`TRUST_NEWCOMER` and `ANY_MACHINE` show that each condition is needed.

| What `replica` in the file means | Outcome |
|---|---|
| The voters now, edited by the commands | Two truths, and a hub with an empty disk would apply today's voters to the ledger's first entries |
| **The voters at the start** | The handshake and the disks guard it as before, stored runs open unchanged, and there is no file to copy |

Spares have no ledger, yet must know whom to scout. They hear the voters from their head, or else from other hubs' hellos. Nothing but a takeover's timing rests on that.

## What the model found

`spec/voters.pml` held at its first run, and each of its ten switches fails. It also confirmed two limits.

- A run can't grow from one voter. An old copy of that disk elects itself and asks nobody. The model fails in 136 states, so hubs refuse the promotion.
- Old copies count against r in every former set too (`FORMER_COPIES`). Three hubs that all believe in the old set can't be told from that set at its time. [The roll call](roll-call.md) later lifted that limit.

| Change | Ballots, old and new | Restarts | States |
|---|---|---|---|
| 3 to 4 | 2 and 1 | 1 | 202,651 |
| 3 to 4 | 1 and 2 | 1 | 179,740 |
| 3 to 4 | 1 and 1 | 2 | 106,730 |
| 4 to 3 | 2 and 1 | 1 | 889,025 |
| 4 to 3 | 1 and 2 | 1 | 99,069 |
| 4 to 3 | 1 and 1 | 2 | 125,325 |
| 2 to 3 | 1 and 1 | 2 | 26,769 |

## What the simulator found

No seed chose two manifests for one index. These went wrong:

| Failure | Seen in | Fix |
|---|---|---|
| A hub that had begun with an empty disk still counted as empty long after, and a reboot across a change stopped the run | Some of the 8 stalls in the first 1,000 seeds | The mark goes once a leader has confirmed the ledger |
| A replaced head learned of a change, took itself for a spare, and displaced the head that the change named | 4 of 600 with spares | It yields, as it does to a higher epoch |
| A change named a newcomer's replaced head, which still reported | 2 of 600 with spares | The newcomer must hold its region's grant |
| A hub on a full link trailed by three versions for ever, so it was never promoted | 1 of 1,000 | The leader pauses for a hub that is a few versions behind |
| [A region on a sketch got an older version](bugs/shift-falls-behind-its-sketch.md) | 1 of 300 | An older bug |

Other failures were the simulated operator's. It lost more disks than a set allows, or didn't vouch, or didn't start the machine that a change names.
One check was too strict: it demanded every chosen entry of a demoted hub that didn't know of its demotion, and had shown none of them.

With all fixes, 18,460 seeds pass: 16,000 of agreement alone and 2,460 of whole hubs, 7,200 of them with spares.
The simulator notices each of the four `voters` mutants within 20 seeds. In 50 s it missed a fifth, in which one recovery serves two sets. The model catches that as `ONE_RECOVERY`.

Without `--voters`, 450 seeds of agreement send the same messages at the same times as before the feature.

## What remains

- A spare that takes over while a change is open must recover again in the new set. [Several can stop the run](bugs/open-change-undoes-takeovers.md).
- Between a promotion and the demotion of a dead voter, three of four must work. One manifest could swap them, and the ledger allows it, but the commands don't offer it.

## Why the two-heads machinery stays

A voter is still a region, so two machines can still be one voter between changes, and tenures and ranks decide between them.
A takeover could be a change that names the spare. But a change needs a majority without that region, pauses versions, and costs an election.
And ranks also decide who gets a region's connections, in regions that don't vote too. Vouching and witnesses are for having no majority, which no change can mend.
