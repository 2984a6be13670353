# The work of sites that trained apart is added up if they leave in turn (open)

**Found by** a test of the ways in which a run can end, under default settings. Release 0.4.0 has at least one form of it.

## How it shows

Nine sites in three regions train a noisy quadratic. They make their last 150 steps apart, which takes each from 0.1 to about 1.05. The optimum is 1.1, and the worst site's loss is 0.003.
Each row is one run on a crowded machine, with the default rule and a beat of 0.5 s.

| The last steps | Then | The export's mean | Its loss |
|---|---|---|---|
| All hubs are down | The hubs return, and the sites leave in turn | **2.09** | **0.98**, and 0.79 in an earlier run |
| | The sites leave at once, as the hubs return | 1.05 | 0.0025 |
| | The sites train for ten more versions, and leave in turn | 1.09 | 0.0002 |
| A plain drain | The sites leave in turn | **About 2**, in an earlier run | |
| | The sites leave at once | **1.39** | **0.083** |
| | `resume`, 100 more steps, and the sites leave in turn | 1.10 | 0.0003 |
| A freeze | The sites end, and their work is dropped | 0.10, as at the freeze | 1.0 |
| Not apart | The sites leave in turn, before the drain | 1.16 | 0.0034 |

So leaving at once is no safe way round it. Every `leave` of the bold rows succeeds.

In a smaller job, each site goes from 0 to 1 while apart, so the right export is 1. The default rule had 150 steps, and plain averaging had 30.

| Apart in | Sites | Plain averaging, three runs | The default rule, one run |
|---|---|---|---|
| A drain | Three in one region | 3.0 | 3.0 |
| A drain | One in each of two regions | 2.0 | 2.0 |
| An outage | Three in one region | 2.4 to 3.0 | 3.0 |
| An outage | One in each of two regions | 1.4 to 2.0 | 2.0 |

Each tier thus adds the work up by itself, and momentum is not the cause.

## Cause

This is from reading the code. We didn't trace the shares of single runs.

Both tiers divide a member's claim by the claims of those who work **when the work arrives**. The right divisor is the claims of those who worked **while it was made**.
The two agree while all deliver in every round. An update holds the whole way from its base, so each further share of it moves the model the same way again.

**In a region,** `OpenDelta::EndRound` takes its scale from `Weigher::Close`, which counts only members that are `working`. A peer with parallel work is left out in three ways:

- It has left. `Weigher::DropIdle` drops whoever isn't seated, and nothing remembers the share that it had. That alone gives n sites 1/n + ... + 1/2 + 1.
- It has delivered nothing for two rounds, and for twice its last update's time. In a drain that is so for every site, since `Rounds::may_call` calls only those that leave. Each leaver then has a share of 1.
- The hub has restarted. Its `Weigher` is empty, and learns of a site only from an update.

Two guards exist, both only for updates of over 45 steps under the default rule. `Returners` holds such an update for its peers, but `Rounds::Hold` refuses for a site that leaves, and in any drain.
`OpenDelta::MindOutage` caps the shares of one return at 1. But `Rejoins` tells a return by the hub's clock: it takes the time since the first site came back for time in which this site trained.
So a site that only waited seems to have new work, and `EndRound` begins a new return for it.

**Between regions,** `Sharer::Deal` uses the same `Weigher`, and `Coordinator::Works` is false for a region that has neither sites nor work. So the last region has a share of 1, whatever the others had.
For long work, `Reunion::Pick` waits only 2 s and a version for the other regions. `MakeMean` then scales the shares of those that came to a sum of 1.
The ledger remembers only the last outage. Later work gets a discount for age or ends an outage of its own, and neither takes off what earlier versions hold of the same progress.
A region's second leaver also comes in a delta of its own, which the leader weighs as that region's further work.

## A design for the fix

It has not been tried. A change to the weights needs real losses before and after, so none was made for this release.

**Fix the divisor when the work begins, and let the work carry it.**

1. A head labels each model that it gives out with its **company**: the claims of the sites that train from that model. A site states its tokens a step when it joins and in its offers, and states when it leaves.
2. An offer repeats the company of its base, beside `base_version`. So the fact outlasts the hub's crash, with nothing on the hub's disk.
3. An update's scale comes from that company, together with any sites that have joined since. Sites that left or fell silent stay in it. The updates from one base then share one total, in any order and at any time.
4. The leader does the same for regions. A version records its company in the ledger, and a delta is scaled by the company of its base. A region's leavers come in several deltas, so a delta states what part of its region's company it holds.
   The leader must not scale that part up again.

A silent site must leave the company of later models, or a dead one would slow the run for good. If it does return, its own base still names the full company, and the discount for age applies as today.

**It would delete** the guesses at who works: `DropIdle` with `kPatience` and `due_by`, both `Recall`s, `MindOutage`, `Rejoins`, `return_` and `kLateSteps`, and `MakeMean` with `IsWholeOutage`.
`Returners` and `Reunion` would no longer be needed for a right sum. They may still be worth keeping, so that the first site back doesn't fall to a fraction of its progress. An outage's version must still have no gain.

**Risks.**

- Work that never comes leaves its share unused. If eight of nine sites die in an outage, the survivor's work counts a ninth, where today it counts whole. That loses progress, but doesn't overshoot.
- Versions between the first and the last leaver hold only a part of the progress, and each must have a gain of 1. The momentum and the closing version must not pay it out again.
- A slow site's update spans many models, whose companies differ. `Say` lets the total reach 1.6 for sites of different paces, and that must still hold.
- A site that trains apart while its peers go on gets its share on top of their whole progress. Only the discount for age bounds that.
- It changes the ledger's format, and a site's claim about its company needs a bound.

**Other options, on paper.** A true running mean needs the earlier leavers' vector, so a further copy of the model on each hub, which must outlast a crash.
Making every site hand in its work when one leaves would mend a drain, but not a site that returns late.

**Runs that would judge it.**

| Run | It must show |
|---|---|
| Both tables above, with leavers in any order, and a hub's restart between two of them | An export within the sites' own spread |
| `bench/run outages calm cuts kills long-versions` | No higher rise than in [the guarantees](../../docs/guarantees.md#the-loss-after-a-fault) |
| `bench/run rule cuts`, and the main job with and without faults, on three seeds | No higher loss |
| `bench/run uneven`, and `tests/python/pytorch/test_weights.py` | The same [say](../say.md) for slow sites |
| Most sites die for good in an outage | The cost of unused shares |
| The simulator, with a check of the shares that come from one base | A sum within `Say`'s total |

## Tests

`tests/python/test_known_bugs_of_leaving.py` has the first three rows of the second table, and each is expected to fail. It uses plain averaging, since the default rule's guards depend on the clock. A fix must add cases for that rule.

Two forms have no test. Sites that return in turn and train on mend the model as they go, so the result depends on timing. The table's last row varies too, and came too near to the right answer for a reliable test.

## A slow leave in a drain

After sites have trained on in a plain drain, the first `leave` can time out. Its last update waits in its hub for about as long as the drain has lasted. Release 0.4.0 does the same.
The cause is not traced, and there is no test, since it takes a long drain.
