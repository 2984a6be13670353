# The stand-in model

**The problem.** 96 sites must each take a real step on 10M parameters every 400 ms, on one machine of 32
threads and about 110 GB/s of memory bandwidth, beside 8 hubs. That leaves about 60 ms of CPU and 200 MB of
memory traffic a step. The model must also be dense, so that the codec gets no free ride, and must still
gain from more sites.

## The shape

| Option | Verdict |
|---|---|
| A transformer | Not built. The budget buys 32 tokens a step: one short sequence, so a very correlated batch |
| Mostly a table of sub-word embeddings | Not built. Cheap, but its updates are sparse, which would flatter any codec |
| **Residual feed-forward blocks over 16 bytes** | Every weight but the embeddings of rare bytes moves in every step, and 32 examples are independent |

The design study's plain version of such a model took 59 to 142 ms a step. Ours stores weights in 32 x 32
tiles, so all three products of a step are one kernel over memory in order, and each tile's gradient goes
straight into AdamW, whose two moments share a 32-bit word. That is 200 MB a step (calculated).

Measured with 96 processes for 10 s, without hubs, on a machine that had other work: 44 ms of user time a
step, start-up included, and a busy share of 0.9994.

A real loop reads its weights for most of a step and writes them at the end. Ours fuses the backward pass
with the writing, so `BeforeUpdate` comes halfway through the padded time. That gives the client less
time to overlap than a real loop would.

## The learning rate

Validation loss after 1,200 steps, from `headwater-study`, seed 1. The rate is a factor on
0.04 / sqrt(width). "Design" is the first design's rule: 4 bits, a version every 27 steps that lands 30 steps
later, eta 0.5, mu 0.9, beta 0.7. These runs gave sites each regional model at once.

| Values | Run | 0.25 | 0.5 | **1** | 2 | 4 |
|---|---|---|---|---|---|---|
| 300K | 96 sites, design | 2.063 | 1.973 | **1.927** | 1.961 | 1.999 |
| 300K | 12 sites, design | 2.152 | **2.113** | 2.137 | 2.218 | |
| 300K | 12 sites, plain averaging | | 2.070 | **2.010** | 2.040 | |
| 300K | 96 sites, synchronous | | 1.678 | **1.676** | 1.722 | 1.796 |
| 2M | 96 sites, design | | 1.881 | **1.862** | 1.890 | |
| 2M | 12 sites, plain averaging | | 1.987 | **1.967** | 1.987 | |
| 10M | 12 sites, plain averaging | | 1.933 | **1.926** | 1.932 | |

The first guess was the best at every size, and the optimum is flat. A sweep of 96 sites at 10M costs 90
minutes of CPU a point, so at that size we swept 12 sites, whose optimum had matched at the smaller ones.
The loss is still falling at the end: 1.968 at step 900 and 1.862 at 1,200 (2M, design). AdamW's other
constants, the warm-up and the shape were not tuned.

**What it doesn't show.** The stand-in forgave an outer rule that hurt a transformer badly
([update rule](update-rule.md)). Check any new rule on both.
