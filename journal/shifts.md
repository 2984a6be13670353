# Shifts: what a hub's other machines keep when one is lost

## The problem

A real hub has 12 machines. When any link between the head and a worker ended, all 12 closed their stores and their links to other hubs, and started again.
Each read a checkpoint and replayed steps, the head loaded its ledger, and a leader lost the lead. One stripe of 200M values took 9.7 s to serve again, and Halvard's have 1,083M.

Three scenarios showed more. A full LAN restarted a healthy hub three times in 85 s. A silent worker held up every region's versions, since the leader hears
only heads. And a worker that ran a quarter of the time cut all regions' versions from 29 a minute to 9 or 15.

## The options

| Option | For | Against |
|---|---|---|
| Restart as before, but pass the stores and vectors on | The least change | The lead and the ledger are lost, and nobody follows the run meanwhile |
| Attach one new stripe to a hub that goes on | Sites keep their connections, and deltas whose pieces have left survive | Every class that waits for all stripes needs a state for "one has started again": orders, reports, tasks, passes, uploads, lockstep and budgets. R, A and P of the lost stripe are gone anyway, so the open delta is void |
| **Shifts: keep what is large or durable, and make the rest anew** | Stripes and the regional tier still only ever start from nothing. A new incarnation already refuses open deltas on all stripes at once | Sites dial again, and one uploads its model: 2.3 s with scaled links |

We built only the third, and judged the others by reading. [The design](../docs/internals/design.md#shifts) has its rules.

**The incarnation is not kept.** A shard may be combined only once for a cut, so the leader must know that a stripe is new. A new nonce already says so.
The grant costs one entry, which is chosen while the sites dial.

**A kept model is a checkpoint in memory.** So one mechanism serves a new shift and a new head. A new head's ledger may be shorter than the workers', so a stripe
neither uses its model nor reads its disk until that ledger is confirmed. A hub with no leader may know no digest of the kept version. It then rebuilds from its disks.

**Witnesses.** Each write of the head used to wait for every worker, so a head could not even learn entries without one. Needing only a quorum of workers
would have left hubs of two or three stripes unable to vouch. Instead, only promises and votes wait. A worker gets an entry's stamp before the order to apply it,
so no version is shown from an entry that a witness lacks. `spec/vouch.pml` holds with these rules (3.1M states), and fails without either.

## What each change gained

Three regions have 4 stripes and a spare, with 10M values on scaled links (`bench/run recovery`). Each row is one run on a crowded machine. Figures are seconds.

| Fault | Build | No rounds | Work counts | Longest version gap | Versions lost |
|---|---|---|---|---|---|
| A worker restarts | 2d58fcf | 4.6 | 14 | 5 | 2.4 |
| | Shifts | 4.8 | 11.7 | 4.3 | 1.6 |
| A worker is lost | 2d58fcf | 7.8 | 41 to 50 | 12 | 11 to 12 |
| | Shifts | 7.3 | 42 | 8.0 | 9.3 |
| | Warm spares without shifts | | 12.5 | | 1.9 |
| | Both | 4.7 | 10.6 | 4.3 | 1.3 |
| A head is lost | 2d58fcf | 8.3 | 48 | 11 | 10 |
| | Both | 4.3 | 12.3 | 5.2 | 1.6 |

So at this size shifts alone gain little, since reading 10M values takes no time, and the spare's fetch is most of a takeover. They remove the part that grows with the model.
A reboot of 20 s was run only on starved cores, where work counted after 17.5 s and 1.0 version was lost. Shifts were not timed at a large size. Tests show that no survivor goes back to a checkpoint.

On the full LAN, the hub no longer restarts, and goodput went from 0.28 and 0.12 to 0.85. Its links now bear 15 s of silence, which costs the other regions nothing
since a silent worker is reported after 1 s. That region has no spare. With one, a LAN as bad as this could still cause a needless takeover.

## A slow worker

One worker runs a quarter of the time. These are the versions of a minute, from one run each. Without the fault there are 29.

| Build | Pauses of 1.1 s | Pauses of 0.6 s |
|---|---|---|
| 2d58fcf | 9, 15 | |
| A worker that is silent for 1 s is reported | 19, 18 | |
| And it reports the rate that it really gets | 18 | |
| Silence is reported, and peers never lend budget for serving | 29 | 11 |
| **Both reports, and peers lend none to such a stripe** | **25** | **26** |

**Our wrong guess** was that the leader's room for catching up explained the second row. It was the peers: they lent half of their budget to the stripe that served the slow machine,
which could not take it, and their other stripes then set the pace. Short pauses never count as silence, so they need the rate.

A machine that is evenly slow, with no gap of 0.25 s, is not noticed in this way. It stops owning shards only once its hub falls behind.

## Rounds go on from a site's model

A hub that keeps its model has a version within 0.2 s, long before a site is back. It would then never take a gift, and every site would fetch the whole model.
So a shift that follows one with sites waits up to 3.5 s for them. That covers a new worker's 2 s of asking who is revoked.

The hub used to wait for a gift as long as it takes at 1 Gbit/s. A head can't see a gift's progress, and can't know whether other sites' links are faster. But it knows that
the sites sent 5 bits a value in each round. So it now also allows the rounds that 32 bits need.

With a worker killed for 1 s on a LAN where the gift takes 4.6 s, rounds went on after 8.1 s, against 17.5 s at 2d58fcf. On starved cores the gap was 12.8 s against 16.4 s
without this change, and both of those break P6's limit of 12 s.

Only the timing changed. The hub still moves onto its version right after the gift, so [no old model gets a new number](bugs/far-work-is-added-elsewhere.md).

## Dialling again

A rank dialled 20 times a second while its hub was away, which is 30,000 handshakes a second from 12 sites of 128 ranks. Its pause is now a tenth of the outage so far,
from 0.1 to 1 s. Doubling would reach the longest pause within 2 s, and so slow down the usual short restart.

A failed dial to a stripe is tried four more times. **A connection that breaks later still removes its site,** whose ranks then dial again and fetch nothing.
To mend it in place, both ends must agree on which frames arrived. That was not built.

## Checks

The simulator's kinds with stripes now lose single workers, with any kind of disk, while the real head runs on. Ten mutants of these rules are each caught, seven by the simulator
and three by scripted tests. One older mutant, of a stripe that starts again after its stop, had been caught by one seed in 2,000 and now by none. It has a test of its own.

## What went wrong on the way

- A new shift got the books as they were at the process's start, and told sites false verdicts. The simulator found it in 3 of 150 seeds.
- The head dismissed a new worker as soon as the machine with the better claim returned, which dropped that worker's rounds. Four tests of real processes found it.
- The old regional tier could send an order after the recall, and the worker then ended its link. Only a benchmark's log showed it. The simulator changes shifts in one step, so it can't.
- A vote's write could wait for a lost worker, and be cast after one with an empty disk had come. We found it by reading. The vote is now checked again after its write.
- While such a write waited, `status` got no answer, and the log blamed the disk. Two tests of real processes failed on that.

A vote [no longer waits](bugs/lost-worker-costs-the-lead.md) for a lost worker, and a head without one doesn't give a promise.
