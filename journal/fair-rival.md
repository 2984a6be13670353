# A fair rival

## The problem

We reported 0.53 of "tuned torchft". That torchft made each site a replica, which sends 16 ranks round a ring where 8
would do, and it had only the outer optimizer from DiLoCo's paper. Our own inner rate had been left at torchft's.
An outside review found setups that need no change to torchft's source. Its figures, at `b76baea` on three seeds, are
seconds to a loss of 2.324:

| Setup | Seconds | Ours over theirs |
|---|---|---|
| Headwater at a rate of 0.0014 | 169, 170, 166 | |
| Headwater at 0.003 | 150, 153, 148 | |
| torchft, sites as replicas | 313, 334, 319 | 0.53 |
| The same, and fast sites take more steps | 280, 293, 289 | 0.59 |
| **Regions as replicas** | 261, 269, 258 | 0.65 |
| Sites as replicas, whitened outer step | 183, 187, 180 | 0.93 |
| **Regions as replicas, whitened, 4-bit ring** | 138, 146, 138 | 1.23 |

So the lead was not real. The two bold setups are now in `bench/rivals`, written again. On seed 1 they took 249 and 140 s,
so they are at least as strong. The first is a little faster than the review's. Its 8-bit ring now has two lanes and error
feedback, but one seed can't show whether that is why. Headwater, with whitening in the hubs, took 112 s at a rate of 0.002 and 106 s at 0.004.

## Faults

The review's setups ran only without faults. Each choice here favours torchft.

| Question | Options | Chosen |
|---|---|---|
| A site of a replica dies | Restart the replica, as torchft's own jobs do; or let the other site train on | The other trains on, and the dead one rejoins from it at no cost. Otherwise each kill would stop all regions for a fetch |
| A ring's timeout | One long timeout lets a region fetch the model, but then a partition stalls everyone for as long. One short timeout never lets it back | 12 s, but 90 s for the first sum of a new group, which is the only one that can wait for a fetch |
| The fetch | fp32 weights and momentum take 83 s of a link (calculated) | bf16. Replicas then differ by a rounding error, which doesn't grow, since they all add the same steps |

On seed 1 the faults took the whitened setup from 140 to 164 s, and the plain one from 249 to 370 s. Only the plain one runs long
enough for the region to rejoin: in a rehearsal its fetch took 45 s, and all stood still for 52 s. In that rehearsal they stood still
once more before that, for as long, right after the partition had broken the ring.

## What was deleted

The GeoMX-style and central-tier rivals were our own code, so beating them showed nothing. The virtual-time model of DiLoCo
went too: it knew neither new setup, and a real run now costs only 3 minutes. So did the plot, which showed only the weak setups.
Their sweeps stay in [other-systems.md](other-systems.md), and their code is at `b76baea`.

## Ending a run at the target

| Option | Outcome |
|---|---|
| Stop by the sites' training loss | Free, but its distance from the validation loss differs by model and rule, so a run could stop too soon |
| Evaluate snapshots during the run, on all cores | Takes CPU from the run that is being timed |
| **Evaluate only the newest snapshot, on one core in the idle class** | Chosen. It decides only when to stop; the curve is still made afterwards, from all snapshots |

The comparison's runs then ended 18 to 25 s after the crossing, on a machine at load 50 to 80, in place of at 400 s.

## After the rule's tuning

Seconds to the target at each inner rate, on a shared machine. Three figures are three seeds, and one is seed 1.

| System | 0.0014 | 0.002 | 0.003 | 0.006 |
|---|---|---|---|---|
| Headwater | | | 97, 94, 95 | 99 |
| Whitened torchft | 155 | 146, 139, 146 | 154 | |
| Regions as replicas | | 258, 243, 256 | 258 | |

Three runs of ours at 0.004 were refused, having lost 1.1 to 1.4% of their time to other work. The ratios are 0.65 and 0.37, against goals of 0.6 and
0.33. Synchronous AdamW with free communication needs 70 s, so the goals leave 15 to 18 s for all of our delay. One period here is 3.9 s, of which
the payload is 2.7 s, and a version trails the sites by about two periods. [Delay](delay.md) lists what could still be taken out.

## With the strong directions turned down

With [that rule](strong-directions.md) and rounds of one step, on an idle machine that ran all twelve at once:

| System | 0.002 | 0.003 |
|---|---|---|
| Headwater | 95, 92, 98 | 87, 84, 87 |
| Whitened torchft | 146, 128, 141 | |
| Regions as replicas | 247, 238, 263 | |

The ratios are 0.62 and 0.35. At 0.0045, on a loaded machine where sites were busy for only 0.92, we took 86, 84 and 88 s. The period is still 3.9 s for a payload of 2.7 s.

## At release 0.3.0

The goal was half the time of the strongest torchft, in its newest release. **It is missed: the ratio is still 0.62.**
The newest release is still 0.2.0. The nightly build of 2026-10-26 has the same `local_sgd.py`, which holds DiLoCo, and another interface for process groups. We did not run that build.

Both inner rates were tuned again, on seeds 199 and 200. The other settings stayed. Figures are seconds to the target.

| System | 0.0014 | 0.002 | 0.003 | 0.0045 | 0.006 |
|---|---|---|---|---|---|
| Headwater, at b81419cf | | 99, 97 | 89, 89 | 84, 87 | **83, 84** |
| Whitened torchft | 141, 141 | **140, 141** | 141, 143 | | |

The best rates then ran on seeds 201 to 203, on a virtual machine of 32 cores with no other work. For each seed, Headwater and the whitened setup ran side by side. No run was refused.

| System | Calm | Ratio | With faults | Ratio |
|---|---|---|---|---|
| Headwater | 85, 86, 86 | | 86, 87, 89 | |
| Whitened torchft | 138, 137, 139 | 0.62 | 166, 169, 145 | 0.52 |
| Regions as replicas | 240, 244, 237 | 0.36 | 341, 328, 392 | 0.26 |
| Sites as replicas | 318, 324, 327 | 0.26 | | |
| Synchronous AdamW, with free links | 75, 72, 73 | 1.18 | | |

**Why the goal is missed.** Half of 138 s is 69 s, which is less than synchronous AdamW needs with free links and no slow sites.
Faster links would not get us there either. With links 1,400 times as fast, the period falls from 3.9 to 0.6 s, but the time to a loss of 2.374 falls only from 75 to 71 s.
Half of the sites are slow here, so ours train on 0.83 of the tokens that the synchronous run has in the same time. At equal tokens the two are level (calculated).
So the goal needs a rule that gets a quarter more out of each token.

**The ratio with faults flatters us.** The partition begins at 127 s, when we have passed the target. Before it, the faults cost neither system much.

On the fast links Headwater took 71, 72 and 70 s, and torchft with gradients at every step 116, 109 and 104 s.
