# How long a round is

## Problem

Once slices were previewed, the study showed that the version period hardly mattered any more, and that the
regional round was the largest delay left. Work waits for a round to close on its way up, and a new
prediction waits for one on its way down.

## Options

| Option | In the study (loss at step 600; 0.01 is 14 steps) | Cost |
|---|---|---|
| 4 steps a round | 2.027 | |
| Close a round just before each seal | 0.011 better than not doing so | Rounds locked to the leader's beat. Not built |
| 2 steps a round | 1.998 | Twice the uploads, folds and merges |

We ran the first and the last at full size, alternately, with seeds 1 to 3:

| | Commit | Seconds to the target | Busy | Cores in use |
|---|---|---|---|---|
| 4 steps, the loser | `18cac8f` | 295, 289, 298 | 0.984, 0.988, 0.983 | 21 |
| 2 steps | `f316274` | 278, 260, 254 | 0.939, 0.952, 0.966 | 28 to 29 |

## Choice

Two steps, because the time to the loss is what counts, and it won on every seed even while starved. The
price is the busy goal on a slow machine. Real sites don't share cores with each other or with their hub, and
the client itself costs under 1% at this pace.

We guessed wrong about the margin. On the machine where we first tried it, 2 steps used 24 cores and sites
were busy for 0.989 to 0.995 (241 s to the target), so we took it to be free. Another machine of the same kind spent half as much
CPU again in each hub. Most of a hub's CPU is TLS and the kernel's copies, so that is where to get the margin
back. Three steps a round is untried.

## The path so far

| Change | Seconds to the target |
|---|---|
| Commit `2b779bf`: 4 bits, the starting rule | 480 |
| 1.2 bits, previewed slices, constants that follow the steps (`cf00fbd`) | 296, 295, 298 |
| A warm-up of the outer rule, which transformers need (`18cac8f`) | 295, 289, 298 |
| 2 steps a round (`f316274`) | 278, 260, 254 |

The network is no longer the bottleneck; the update rule is. The next step was [growing momentum](growing-momentum.md).
