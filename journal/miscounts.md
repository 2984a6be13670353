# Miscounts

A site's counts decide the shares, the run's progress and the books. [One wrong factor](bugs/miscount-ends-the-run.md) took all three.

## Where counts are corrected

The head's `Meter` rewrites an update's tokens and steps as the update arrives. Everything after it is unchanged, so the three can't
disagree. A factor in the `Weigher`, like the size limit, would have mended only the shares. A check at the leader sees only regions, and
would punish the site's neighbours.

## What is absurd

The first idea was one rule: over 10 times the site's earlier tokens a second. Thinking through honest cases took that apart.

| Honest case | Why the one rule fails | What is done |
|---|---|---|
| The first steps compile, or a slow spell ends | Steps a second really jump, by 100 times or more | Tokens a step and steps a second are judged apart. A jump in steps counts unless the updates stayed as small as before |
| The batch grows 32 times, and takes 32 times as long | The reported step time is a mean of 32 steps, so the rate seems to jump | The time is the longer of that and the hub's own clock |
| A site restarts on 16 times the machines | It is exactly what a wrong launch looks like | The earlier figure grows with the ranks |
| A small site grows to its peers' size, or all sites jump | | Anything within 5 times the median peer counts |

The earlier figure is the second highest of 16 updates. A mean would lag behind a ramp, and the highest could be set by one miscounted
update that came with a pause. For the same reason a site that was held back must look sound three times before it is believed.

A jump that only its slow steps excuse is counted, but [becomes the earlier figure](bugs/slow-start-hides-a-miscount.md) only after 64 updates in a row.
So do [steps that seem padded](bugs/pause-hides-padded-steps.md), but came with a pause.

The factors 10 and 5 are judgement, and were not tuned. A miscount of 8 times, as by a site's 8 ranks, is therefore counted. It is named, and can be capped.
A lower bar would cut ramps in jobs whose step time hardly depends on the batch.

If all sites jump by over 10 times at once, with steps that take no longer, they count too little for the few versions until the regions hear of each other.

Miscounted steps need a peer. A run's only site that becomes quick while its job converges would look the same, and it takes nobody's share.

## Restarts, and a region's only site

The ledger's tallies already had each site's counted tokens and steps. They gained the delta's seconds and each launch's ranks, so a new head
knows the last three deltas of every site. Letting the site bring its own past would have failed when both restart, which is when launches go wrong.

A site's peers are the median site of each region. Counting its neighbours one by one would let a region with a wrong launcher vouch for itself.
Tallies carry what that site *claimed*. With counted figures, lone
sites that all jumped together would hold each other back for ever. The three floats cost 15 bytes a delta.

## What can't be known

Take two sites. One has a batch of 800 tokens and says so. The other has 100, and each of its 8 ranks reports the whole batch. Both send the same counts at the same times.
Their updates differ in noise, but so do those of sound sites with other data, and Adam gives both the same size. Likewise, a run's only site that moves to 128 times the machines
sends what one with a new miscount sends. So no rule at the hub is right for both of either pair. `test_miscounts.py` has an expected failure for each.

## The cap

| Where | For | Against |
|---|---|---|
| The ledger, like a pin | No file to copy | It needs a leader and a new version, so a cut-off region can't be capped. Much more code |
| **The cluster file, like a budget** | Heads already follow it, and `status` already finds stale copies | It must be copied to the spares |

A cap replaces the checks for its site, so it is also the way out if they are wrong. It is in tokens a second, since a cap on a step would
miss miscounted steps, and would have to follow a ramp.

## Measured

Six sites of a small transformer follow a schedule of 1,000 steps by tokens. From step 100, one counts 128 times its tokens. One run each:

| | Steps of a sound site | Tokens booked for the miscounting site, and for its peers |
|---|---|---|
| 0.2.0 | 151 | |
| With the `Meter` | 1,006 | 509,440, and 515,072 to 517,120 |

## Since the recipe

[A stated bound](recipe.md#tokens) now replaces these checks, and a run's only site is believed in the middle of its loop.
