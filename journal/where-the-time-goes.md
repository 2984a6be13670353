# Where the time goes

The main job took **133 s, or 1.17 times a yardstick of 114 s.** Release 0.4.0 took 136 s, and the ranges overlap. No run broke a promise that the lab checked.

These are runs of `bench/run where lan --set seed=N`, in turns, with N from 301 to 303. The 96 sites and 96 hub machines are processes on
one idle machine of 32 cores. The model has 10M values and [scaled links](main-job.md), not 13B values.

**The limit.** With free communication (`headwater-study --synchronous`, seed 301), the same 96 sites need 285 steps of 0.4 s, so 114 s.
At half the rate they need 304 steps. Higher rates were not tried. This is synchronous AdamW with no slow site, so it is a yardstick and not a law.

| Seeds 301; 302; 303 | 0.4.0 (a3b78d80) | a3c39d81 |
|---|---|---|
| Seconds to the target loss (limit: 114) | 137.2; 135.8; 134.3 | 131.4; 138.6; 133.1 |
| **Seconds until half / 90% / all of the sites** | | |
| Joined (the clock starts with the last) | -0.1/-0.1/0; -0.3/-0.1/0; -0.9/-0.1/0 | -0.1/0/0; -0.7/-0.2/0; -0.2/-0.1/0 |
| Took their last step that counts | 132.1/132.6/132.9; 131.4/131.7/131.9; 129.8/130.9/131.1 | 128.4/129.2/129.5; 130.8/131.9/132.1; 128.6/129.5/129.7 |
| Had the first version past the target | 139.9/140.3/140.3; 139.3/139.6/139.7; 137.7/138.2/138.4 | 136.0/136.7/137.0; 139.8/140.1/140.4; 136.6/136.9/137.1 |
| **Requests: typical / slowest 1%, seconds** | | |
| Step to upload | 0.35/1.07; 0.28/0.96; 0.33/1.03 | 0.31/1.01; 0.34/1.06; 0.33/1.03 |
| Upload to receipt | 0.60/1.17; 0.54/1.05; 0.58/1.15 | 0.57/1.14; 0.60/1.18; 0.57/1.18 |
| Receipt to version | 8.5/15.0; 8.6/16.4; 8.2/12.4 | 7.6/10.1; 7.9/10.9; 7.6/9.9 |
| Round | 0.88/1.38; 0.84/1.33; 0.87/1.33 | 0.86/1.30; 0.87/1.37; 0.86/1.36 |
| **Shares of the time to the target, %** | | |
| A site's loop trains (steps are padded to 0.4 s) | 89.2; 93.5; 91.1 | 92.2; 89.9; 90.7 |
| It is in the client | 5.2; 3.8; 4.6 | 4.2; 5.1; 4.8 |
| It is late | 5.6; 2.7; 4.3 | 3.6; 4.9; 4.5 |
| A site computes / waits for a core (sums over threads) | 16/72; 16/54; 16/63 | 16/60; 16/68; 15/64 |
| A hub machine computes / waits for a core | 12/29; 12/27; 12/29 | 12/28; 12/29; 12/28 |
| A hub machine waits for its disk (sites: 0.0) | 0.1; 0.2; 0.1 | 0.6; 0.3; 0.4 |
| WAN links send, least to most | 69-76; 71-74; 75-81 | 80-88; 67-88; 83-87 |
| Cores: sites / hubs / emulator | 15.1/11.5/2.9; 14.8/11.3/2.8; 15.0/11.6/2.9 | 14.9/11.6/2.8; 14.9/11.8/2.9; 14.6/11.6/2.9 |
| **The last 10 to step:** slow sites / regions | 1/2; 0/4; 1/1 | 1/1; 0/1; 1/2 |

**Why the last were last.** The tail is at most 0.3 s. The last sites are mostly of one or two regions, and are slow no more often than others.
So they probably just belong to the region whose round closed last. No fault was injected.

**What to work on first.** The 19 s over the yardstick are about 12 s in which sites don't train, 3 s for slow sites (calculated), and
4 s from the last step to the target. Over 29 of the 32 cores are in use, and threads queue far longer than they run. So first cut
the hubs' CPU, or give sites machines of their own, to see how much of the 12 s is the lab's. Then shorten the 7.6 s from a receipt to its version.

**Not measured:** 13B values, separate machines, GPUs, ordinary disks, faults, the use of links inside regions, and what idle hubs wait for.
Disk waits are sampled every 2 s. Shares run to the target, not to the 90% mark. `--stop-at-loss` ended the newer commit's runs later
(203 and 194 s against 176 and 181 s, on seeds 302 and 303), and we don't know why.
