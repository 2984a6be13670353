# Measuring other systems

The question is how long the best other system takes to reach a loss, through the same emulator and with the
same model. Today's figures and the method are in [docs/comparison.md](../bench/rivals/README.md). This page has how
the setting was chosen, what it took to run each system, and the sweeps.

## The setting

| Option | Why not, or why |
|---|---|
| The main job itself, 96 sites of 10M values | A PyTorch site takes 300 MB and far more CPU than the stand-in. One run would fill the machine, and tuning needs dozens |
| 0.25M values | The scaled link is 0.19 Mbit/s, where one packet takes 62 ms (calculated). Fixed overheads would decide the result |
| **0.94M values, 16 sites** | 0.72 Mbit/s. A step takes about 14 ms of CPU, so a dozen runs fit at once |

The model is a transformer, not the stand-in's network, so it also checks defaults that were tuned on another
model. With MKL a step took 20 ms on this AMD machine, and with OpenBLAS 14.

Runs starve when the machine is shared: at a load average of 260, three runs lost 24% of their time to late steps.
So each run records that share, and the final runs had the machine mostly to themselves.

## What it took to run them

| System | Problem | What we did |
|---|---|---|
| torchft 0.2.0 | Doesn't import with the newest `opentelemetry-sdk` | Pinned 1.39.1 |
| | Its 8-bit all-reduce needs a GPU, so on a CPU it sends fp32 | Gave it bf16 and an 8-bit ring of ours, as its process group |
| | With the lighthouse in a region, a quorum took up to 3 s, since its answers don't shrink with the model | The lighthouse has a fast link of its own, and heartbeats come once a second |
| | After a lighthouse restart, quorum ids began again at 1, and ranks kept a broken group. One run made no commit from 20 s until we stopped it at about 200 s | The lighthouse is spared the leader's kill |
| | Ranks that weren't next to a dead one in our ring waited out the whole timeout | A rank that sees a failure hangs up on all |
| | Rejoining fetches 8 bytes a value while all wait, so timeouts must be long, and then a partition stalls everyone | See the faults below |
| Hivemind 1.1.12 | Its 8-bit codec fails with NumPy 2.4, and the round still reports success | Pinned an earlier NumPy |
| | `hivemind.Optimizer` was busy 0.33 of the time: it blocks during a round, and its progress tracker loaded the links | Used its averager directly, with rounds by the clock. Busy rose to 0.96 |
| | In a group of 16, 28 streams share a queue of 20 packets. Many peers got only 45 to 97% of a round's results | Not fixed. It is partly an effect of the thin link |

## Sweeps

All are validation losses at 320 s, one seed, in virtual time unless marked real. Each can be repeated as in

```
bench/rivals/run one streaming --virtual --set rate=0.002 alpha=0.5 duration_s=320
```

The virtual clock's factors come from real all-reduces: a pass in 4 fragments took 26 s at 8 bits and 57 s in gloo's
bf16, where the bytes alone need 20 and 39. The best setting gave 2.325 in virtual time, and its neighbour with a
momentum of 0.6 gave 2.336 in a real run.

### Streaming DiLoCo

The delay is the largest that torchft allows, one less than the steps between two fragments, unless given.
`alpha` is the share of its own weights that a site keeps at a merge.

| Bits | Period | Fragments | Inner rate | Outer rate | Momentum | alpha | Loss |
|---|---|---|---|---|---|---|---|
| 8 | 48 | 6 | 0.002 | 0.7 | 0.7 | 0.5 | 2.392 |
| 8 | 48 | 6 | 0.001 | 0.7 | 0.7 | 0.5 | 2.389 |
| 8 | 48 | 6 | 0.004 | 0.7 | 0.7 | 0.5 | 2.517 |
| 8 | 48 | 6 | 0.002 | 1.0 | 0.7 | 0.5 | 2.375 |
| 8 | 48 | 6 | 0.002 | 1.0 | 0.5 | 0.5 | 2.390 |
| 8 | 48 | 6 | 0.002 | 0.7 | 0.85 | 0.5 | 2.381 |
| 8 | 48 | 2 | 0.002 | 0.7 | 0.7 | 0.5 | 2.418 |
| 8 | 24 | 6 | 0.002 | 0.7 | 0.7 | 0.5 | 2.526 |
| 8 | 66, delay 7 | 6 | 0.002 | 0.7 | 0.7 | 0.5 | 2.415 |
| 8 | 48 | 6 | 0.002 | 0.7 | 0.7 | 0.8 | 2.466 |
| 8 | 48 | 6 | 0.002 | 0.7 | 0.7 | 0 | 2.355 |
| 8 | 48 | 6 | 0.0014 | 1.0 | 0.7 | 0 | 2.328; real 2.368 |
| 8 | 48 | 6 | 0.0014 | 1.1 | 0.55 | 0 | 2.325 |
| 8 | 48 | 6 | 0.0014 | 0.8 | 0.85 | 0 | 2.347 |
| 8 | 48 | 6 | 0.0014 | 1.4 | 0.7 | 0 | 2.388 |
| 8 | 48 | 6 | 0.001 | 0.9 | 0.7 | 0 | 2.338 |
| 8 | 48 | 6 | 0.001 | 1.1 | 0.8 | 0 | 2.339 |
| 8 | 48 | 6 | 0.0007 | 1.4 | 0.7 | 0 | 2.379 |
| 8 | 66 | 6 | 0.0014 | 1.0 | 0.7 | 0 | 2.365 |
| 8 | 48 | 4 | 0.0014 | 1.0 | 0.7 | 0 | 2.325 |
| **8** | **48** | **4** | **0.0014** | **1.0** | **0.6** | **0** | **real 2.336** |
| 8 | 48 | 3 | 0.0014 | 1.0 | 0.6 | 0 | real 2.338 |
| 16 | 84 | 6 | 0.0014 | 1.0 | 0.7 | 0 | 2.419 |
| 32 | 150 | 6 | 0.0014 | 1.0 | 0.4 | 0 | 2.523 |

Six fragments lose in real runs, where a ring's 30 hops and the quorum come six times a pass. We expected the
paper's `alpha` of 0.5 to win, and 0 did. Ranks of a region are adjacent in every run; any other order
only sends more over the links, so we didn't sweep it.

With faults, in real runs:

| Failed sites | Timeout | Loss at 320 s, by seed | What happened |
|---|---|---|---|
| Restart and fetch the model | 150 s | 2.726 | No commit after 110 s, when a kill and the partition came close together |
| Stay out, as does any that waits 30 s for a quorum | 12 s | 2.698, 2.441, 2.497 | In one seed gloo hung while connecting, the others gave up, and the run never went on. In another, only some ranks made a commit, and the rest couldn't fetch it in time |
| **Stay out, as does any that misses a commit** | **12 s** | **2.480, 2.579, 2.497** | Always goes on, but ends with 4 to 7 sites |
| The same | 20 s | 2.468, 2.616, 2.582 | |

Blocking DiLoCo under the same rule gave 2.708, 2.854 and 2.889 with a timeout of 12 s, and 2.743, 2.627 and 2.949 with 25 s.
Neither is near the target. None of these rules is good, since a ring that breaks lets some ranks commit and not others.

### Blocking DiLoCo, 8 bits

| Period | Inner rate | Outer rate | Momentum | Loss |
|---|---|---|---|---|
| 48 | 0.002 | 0.7 | 0.7 | 2.496 |
| 80 | 0.002 | 0.7 | 0.7 | 2.491 |
| 60 | 0.001 | 1.0 | 0.5 | 2.478 |
| 60 | 0.0014 | 1.0 | 0.7 | 2.467 |
| 60 | 0.0014 | 1.2 | 0.5 | 2.465 |

We took the middle of the last two.

### Hivemind, 8 bits, real runs, loss at 240 s

| Group | Period, s | Inner rate | Loss |
|---|---|---|---|
| **16** | 100 | 0.0014 | 2.632, and 2.563 at 294 s |
| 4 | 45 | 0.001 | 2.604, and no better by 320 s |
| **4**, with faults | 45 | 0.0014 | 2.627, and 2.571 at 294 s |

Without faults we use a period of 90 s. It had the least tuning, since it can't be the best: each site sends its own copy, so a round needs twice the
ring's bytes, and it has no outer optimizer.

### Our stand-ins

| Codec | Period | Regional round | Inner rate | Outer rate | Momentum | Loss |
|---|---|---|---|---|---|---|
| 0.5 bits | 32 | 4 | 0.002 | 0.7 | 0.7 | 2.501 |
| 1 bit | 48 | 4 | 0.002 | 0.7 | 0.7 | 2.435 |
| 1 bit | 40 | 4 | 0.0014 | 1.0 | 0.6 | 2.402 |
| 1 bit | 60 | 4 | 0.0014 | 1.0 | 0.6 | 2.409 |
| 1 bit | 60 | 1 | 0.002 | 1.0 | 0.6 | 2.387 |
| 1.5 bits | 60 | 4 | 0.0014 | 1.0 | 0.6 | 2.385 |
| 1.5 bits | 60 | 1 | 0.0014 | 1.0 | 0.6 | 2.375 |
| **1.9 bits** | **72** | **1** | **0.0014** | **1.0** | **0.6** | **2.366** |
| fp16 | 120 | 4 | 0.002 | 1.0 | 0.3 | 2.428 at 600 s |
| fp16 | 240 | 4 | 0.002 | 1.0 | 0.3 | 2.345 at 600 s |
| fp16 | 480 | 4 | 0.002 | 1.0 | 0.3 | 2.341 at 600 s |
| fp16 | 240 | 2 | 0.0014 | 1.0 | 0.3 | 2.347 at 600 s |
| fp16 | 240 | 2 | 0.002 | 0.85 | 0.5 | 2.349 at 600 s |
| fp16 | 240 | 2 | 0.002 | 1.1 | 0.1 | 2.344 at 600 s |

For fp16 we took a period of 320, on the flat part. The virtual clock flatters these: at 1.5 bits a real exchange took 19 s, where it charges 15.

### The limit, and Headwater

Synchronous training reached 2.044, 1.988, 1.995 and 2.028 at inner rates of 0.0005, 0.001, 0.002 and 0.004. It
uses 0.002, which is the fastest to the target.

Only the inner rate was tuned for Headwater, since the rest are its defaults. Rates of 0.001, 0.002 and 0.004 gave
2.303, 2.302 and 2.321 at 240 s in real runs, so it uses 0.0014, as torchft does.

## What the comparison found in Headwater

- A first step of 21 s was taken for the sites' usual step, so rounds and versions were far too long for 72 s. That is fixed.
- With 4 bits and the first outer rule, a starved run was at 2.33 after 320 s, level with torchft. At 1.2 bits it reached
  2.30 at 240 s. With the final rule, rounds of two steps and fewer shards, it reaches 2.20 there.
- The remaining gap is in the update rule. On links 1,400 times faster the time to a loss of 2.374 falls only from 152 s to 127 s,
  where the limit needs 59 s.

torchft with gradients at every step, on the fast links, was not swept. It uses the limit's rate.
