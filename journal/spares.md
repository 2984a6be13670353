# Spares: who holds a stripe

## The problem

With K machines in a hub, a region stops K times as often, and stays out until someone notices. A spare has
to take over by itself. A machine that seems dead may only be paused or cut off, and stripe 0 votes.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| The head assigns stripes | Something else must replace the head, so there would be two mechanisms |
| The ledger assigns them | A worker can't reach the ledger without a head, and with two replicas, or one down, the hub's own vote is needed to repair that hub |
| A Paxos group among a region's machines | One machine and one spare have no majority. It would be a second consensus, with its own lost and old disks |
| **Machines compare claims, and nothing safe depends on the result** | |

A wrong takeover is to the other hubs what a wiped disk is, and they already survive that. So placement only
has to end with one holder for each stripe. The ledger's incarnation orders the claims, since it is the one
number that already rises with every start of a hub.

The term is raised only when the hub serves, not when the incarnation is granted. Other replicas can grant one
while the spare still has nothing, and a machine that came back with nearly all the data would lose to it.

## What agreement had assumed

It assumed that a replica's processes come one after another. Reading it with two live heads in mind showed
three holes, and `tests/global/recovery_test.cc` now has a case for each.

| Hole | Fix |
|---|---|
| Two machines that recover at once learn the same highest incarnation, announce the same next one, and both vote | An incarnation is its machine's number, modulo 128 |
| A head that died, was replaced, and restarts on the same boot has a counter that vouches for its disk. It testified as intact, and with one ignorant replica forgot a chosen version | On hearing of a higher incarnation, its disk counts as restarted. Without that line the test fails |
| The same head would serve its old ledger at once | With spares, it waits for a leader's confirmation |

## Two heads that can't hear each other

The guess was that the ledger would settle it: the spare gets a grant, and the old head sees that it is
superseded. It did, but slowly. The two took the mesh's sessions from each other every 0.4 s and outbid each
other in agreement, and the old head kept winning the run's leadership back.

| The old head stops | From the takeover until then (one run each, loopback, 20,000 values) |
|---|---|
| When the ledger grants the region to the other | 24.2 s |
| **When it hears the other's incarnation in agreement** | 1.2 s |

The loser is then a spare that hears no head, and would take the stripe back after 5 s. Barring it for good
would leave the region out if the winner died. So it waits 12 times longer each time, until it hears a head.
In the placement test, two hours of such a partition bring five swaps in all. It now also [asks the other regions](bugs/spares-swap-and-wait.md).

## In the simulator

`headwater-sim --kind placement` found a deadlock in 2 of 3,000 seeds. A holder gave way for want of the WAN while another's disk was wiped. Fewer than half of
the stripes were then claimed, so every machine took itself for cut off. One that hears all the others now knows better, and 20,000 seeds pass.

`--kind stripes --spares` then failed to progress in 2 of 901 seeds, for two reasons.

| Seed | Cause | Fix |
|---|---|---|
| 299 | A replaced head's last report came after its successor's first. The leader then ignored the successor while the old head counted as live. But its clock stands still while it hears no majority, and with two replicas the majority needed that hub. No version came again | The successor is ignored only for 1.8 s of the real clock |
| 539 | The model had 5 shards on 4 stripes, so one stripe had two fifths of the bytes and a quarter of the link. The leader judged a hub on a quarter of a link as if its stripes were even, and gave it too little room. It hovered 3 to 25 versions behind, and a replica votes again only once it holds the newest | The leader judges a link by its fullest stripe |

We first guessed that 539 was merely slow, but it also failed with 900 s in place of 90. The fix changes that seed's history, so its passing showed nothing. We therefore
switched the fix on only from version 9, after the faults: the hub then voted 6 s after they ended. With 256 shards on 10 stripes the correction is under 2%.

## Times

With `bench/run takeover` (10M values, 4 stripes, loopback), a hub served again 5.7 to 6.0 s after a kill or a
pause, of which 5 s is the wait. [The manual](earlier-figures.md#takeover-by-a-spare) has the table. Stripe 0 cost no more
than another, as loopback hides recovery's round trips.

A link's silence has no reason to be shorter than `takeover_s`: while a worker is paused
the hub is stuck either way, and starting again helps only once a spare is there. So the two are one setting.

## Lending the budget

A spare first fetched with 1/K of the budget, so on a slow link it took as long as a whole hub would, for 1/K of the
bytes. Now the head deals the shares by the backlog that each stripe reports. A token bucket shared over the hub's links
would follow the need more closely, but puts the head on the path of every send. Orders that are confirmed before
another stripe gets more keep the sum within the budget, even when a link stalls.

The serving hubs must lend too, as only their same stripe has the bytes. They lend at most half, since their other
stripes still carry the versions. One wiped stripe of four was back in 6.1 s in place of 12.9 s.
