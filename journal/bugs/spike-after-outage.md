# An outage ended in a loss spike

**Found by** an independent test of the model in the hubs. The links between three regions failed for 1,500 steps. After the heal the loss rose 3 to 25 times.

**Cause.** Age counts versions, and none had passed. Each region had come most of the way to the same place, and the version took that with a gain of about 2.
Four more causes showed once that was mended:

- The deltas landed in different versions, and each added the same progress again. So did sites that returned to a restarted hub one by one.
- The prediction took back 0.3 of work that no version held. In a region that was cut off alone, it added 0.7 of that work to a version that had made the same progress.
- The codec's error on such a delta is as large as many versions.
- Whitening turned a site's long update away from the place that it had reached.

**Fix.** `src/work/outage.h` has the rule, and [the design](../../docs/internals/design.md#the-update-rule) its constants. One version takes the mean of the regions' models.
What misses it is as old as the outage was long. A region holds a long update for its peers', and gives them all one site's weight together.
A user's own `outer_rate` or `outer_momentum` holds for every version, so all this is off there.

Real hubs, three sites, SGD on a linear model with a least loss of 0.0100, an outage of 500 steps in 1,300. One run each, on a busy machine.

| Fault | The largest rise of a site's loss, before | Now | Final loss before | Now |
|---|---|---|---|---|
| All links cut | 4.6 times | 1.0 | 0.0108 | 0.0100 |
| The same at 1.2 bits | 9.5 | 1.1 | 0.0181 | 0.0102 |
| Two hubs killed | 3.8 | 1.3 | 0.0106 | 0.0100 |
| The same, and one comes 5 s late | 11.5 | 1.5 | 0.0131 | 0.0100 |
| One region cut off for 25 versions | 9.3 | 1.2 | 0.0101 | 0.0102 |
| The only hub killed | 59 | 1.7 | 0.0951 | 0.0101 |

A small network with Adam ends at 0.0194 with no fault, before and now (three runs each). With all links cut, its largest rise went from 7.4 times to 1.1, and its final loss from 0.0273 to 0.0212.
With the only hub killed, that loss went from 0.0524 to 0.021.

**What was left under Adam** had four causes. They were traced by logging every site's loss at every step, on real hubs with a small network.

| Fault | Cause | Fix | Largest rise before | Now |
|---|---|---|---|---|
| The only hub is killed for 500 steps | A site added its own long work to a model that had a peer's | It merges nothing until a model holds that work | 19 times | 1.0 |
| One region is cut off for over 39 versions | Its hub dropped the work, and put its sites back on the version from before the cut | R stays while the hub passes versions that are too old | 8 to 12 | 1.0 |
| One region is away for 15 to 35 versions | Its hub adopted old versions on its way, with its own work on top in full | It passes over versions that its region has outrun | 19 to 28 | 1.4 |
| One hub is killed while versions grow longer | [Its return passed for an outage](return-passes-for-outage.md) | The ledger decides | 11 to 21 | 1.6 |

A region now also ages a long update by an outage that it missed, as the leader does, since it would otherwise fold that in full. Independent tests showed that one (35 times), and two more:

- A site that was later than its peer by over a third of the outage added it again (13 times). Any long work from before the first site's return now counts as late.
- A region that missed the outage's version adopted the ones just before it, with its own work already discounted (7 to 28 times). It now passes over them.

**What was left.** After one hub was killed for 160 steps, its sites' loss rose 14 times for five steps in one run of 23, and at most 1.8 times in the others. It wasn't traced. A likely cause is that
a region added a long update in full up to an age of 2 S, until the next version took it back. [That has ended](outage-gain-undoes-discount.md), and so has [the limit of 2 s](../loss-after-faults.md) below.
[Two outages in a row](second-outage-gets-momentum.md) have their own page.

**A mistake.** At first a delta was long by its steps alone. The first deltas of a region with far faster steps then passed for an outage, and were applied in full.
It must now also have taken four times the usual period, and over 2 s.
An outage that is shorter than that, or than 45 steps, is ordinary late work. In a network whose loss fell fourfold in 100 steps of 15 ms, that still raised a site's loss up to 2.4 times.

**Test.** `tests/python/test_outages.py`, `Weighing`, `Rejoining` in `tests/region` and `tests/pace`, and `OpenDeltaTest.*Outage*`. The simulator's checker now allows a carry in the version that ends an outage,
and that one further discount. The lab's replay leaves an update of over 128 steps unwhitened.

**Cost.** The first version after an outage waits up to 2 s for more regions, and has 8 bits a value: 7 periods on a link that allows 1.2. A region or site that misses it keeps
little of what it did meanwhile. In virtual time, an earlier form of this fix left two language models level (1.927 to 1.932, 1.860 to 1.857), and raised the loss of regions that learn
disjoint words from 0.010 to 0.056, since a mean dilutes those.
