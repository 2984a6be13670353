# Handing out samples, with the ledger as the only judge

## The problem

Sites got only seeds. With the Trainer's callback and one epoch's steps, 36% of the samples were never trained and 25% were trained twice or more.
A split by hand left 9% and 6%, since sites are slow, crash and come late. [Leases](../docs/internals/leases.md) describes what we built.

## Who holds a lease

Only the chosen option was built. The others were judged on paper.

| Option | Trouble |
|---|---|
| Each site, in the ledger | Every join, crash and refill of 1,000 sites needs the leader. A site that starts during a cut gets nothing |
| Each incarnation of a hub | A hub's restart would end its leases. But its sites train on meanwhile, and the next hub applies that work, so every restart would make repeats |
| No leases: a fixed stride for each site | It is the split by hand |
| **Each region in the ledger, and each site only in its hub's memory** | Chosen. A hub that forgets can give a place to two sites, so the ledger must record repeats. It must anyway, for cuts |

Sites state all that they hold in each heartbeat. That gave one mechanism for a hub's restart, a refused update, a dropped step and a recall: the site leaves the places out of its next claim.

## Work on a lease that has returned

| Option | Trouble |
|---|---|
| Refuse the delta | One late site's samples would cost its whole region's work, since a delta is one sum. P6 promises to keep a cut-off region's work |
| The first work to be applied makes a place done, whoever has the lease | A few less repeats. But the new holder's honest work would then be the repeat, and a lease would promise nothing |
| **Apply the values, and record repeats** | Chosen |

Training outside the pass first had its own flag in three messages. Giving it places from 2^61 on deleted the flag: no lease has such places, so the same rule records them.

A discounted update's samples are done. Training them again would put them into the model twice, and a half-done state would need a weight for each range.

## The ledger's size

A plain range for each site takes about 7 bytes a version, against the 4 of its tally, which would double the ledger (calculated). Coding against the region's lease leaves
one small number for each site, of about 4 bits. [The benchmark](../docs/benchmarks.md#what-handing-out-data-costs) gives 12 to 13%.

A mixture's parts of a batch share no unit, and at first each set had its own header in each judgement. Taking each batch from one set would restore the unit,
but would change what a step trains on, so we didn't. Instead, all sets' fronts are coded together, as steps times a rate plus a small rest. That loses nothing, so P9 is as it was.

| `bench-leases --samples 25000000 --versions 1000 --sites 96 --regions 8` | Each set apart | Together |
|---|---|---|
| `--sets 4` | 72% | 33% |
| `--sets 4 --skew 1` | 69% | 33% |
| `--sets 10 --skew 1` | 158% | 68% |
| `--sets 30 --skew 1` | 468% | 257% |

**That still misses the goal of a quarter.** A quarter is 22 bits for each site and version, and rounding alone takes about one bit for each set. The ledger also doesn't know which
site has which range, so steps are listed again wherever two sets' ranges lie in another order. The last row is 2.5 kB a version, or 1.5 GB in 600,000 versions.

The last two rows also had 19,103 and 713,040 recorded repeats, and waits of 93 and 510 s, with either coding. That was [a bug](bugs/many-sets-starve.md). Without it, the three rows are 31%, 70% and 189%.

That coding can't be read without the state before it. Restores need old states too, and so does a hub that starts. Putting the whole state into every 128th entry serves all three,
and leaves `Ledger` and its snapshot with no state of ours. Fragments stay near one for each site, since both tiers hand out their lowest free places first.
A bar of whole versions stays in the state for good, with two ranges for each site.

## What it costs a real run

Eight real hubs had 96 C++ sites, a model of 1,024 values and a set of 10^10 samples. We ran them for 30 s with and without data, in turn, on a busy machine.

| | Without | With |
|---|---|---|
| Bytes added to the ledger | 12,725, 12,724, 12,716 | 13,968, 13,968, 13,967 |
| CPU seconds of all eight hubs | 9.7, 10.4, 8.7 | 11.2, 9.2, 12.2 |
| Taking and using a batch of 256 | | 35 to 41 microseconds, and no wait |

So a hub pays about 0.5% of a core, which is within the noise. The main job was not timed with leases. Reports carry plain ranges, since only the leader knows the lease
that a delta will meet. On the stand-in's links that is about 0.5% of the leader's inbound budget at 96 sites, and 3.5% at 1,000 (calculated from the tally's cost).

## What went wrong

- **A place was returned and leased to the same region in one entry.** The hub never saw it leave, so it kept returning it, and the pass never ended.
  Four scenario tests and a quarter of the simulator's seeds showed it. A region that returns places now gets none until it has seen that entry.
- **A region whose work is always refused held up the end.** Its hub dealt the same places again at once. Such a region or site now stands back.
- **One horizon for all passes** would give a small set's first pass to the first region, and the second pass to the next. A run of one epoch's steps would then
  repeat most of it. We saw that before building it. The first unfinished pass is now dealt apart from the later ones.
- **The checker's first alarm was its own.** It found places done whose samples no site had trained. Those samples were barred by index, and sites had passed over them.
  Recording each such place would scatter the state, so P9 states that limit.

## The checks

The simulator passed 2,100 seeds with data, 700 of them with spares, and 130 more with damaged disks or uneven regions. Each of six mutants failed within 38 seeds.
The simulator checks that repeats are recorded, but not that they are rare. The scenarios in `tests/data` require none after crashes of sites and hubs, or an hour's cut.
