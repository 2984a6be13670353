# Split models, master weights and a restarted site's data

## The problem

A site of 128 accelerators nearly always splits its model by tensors, stages or experts. `join` took only `Shard(0)` over all ranks. The
library gave a rank one range of each tensor, and the hub sent it every run of 16,384 values that it touched. A run is about three rows
of a 13B model's matrix, so a rank with an eighth of the columns would have got, and kept, the whole matrix.

## How a piece travels

| Option | Why not, or why |
|---|---|
| Store some matrices transposed, so that columns are one range | The run's layout would depend on the first site's split, and FSDP cuts the other way too |
| Let ranks trade values until each has whole rows | Each round would move 2 to 4 bytes a value inside the site, with the loop waiting. C++ sites would need their own |
| Code a rank's values in its own order | Exact for updates. But the hub codes a difference once for all sites, so that they hold the same bits, and would have to code it for each split |
| One run for each row's piece | 32 bytes of headers on 410, and 25,600 ranges in each hello at 13B (calculated) |
| **A run has the blocks that the rank touches, end to end** | The codec is unchanged, and the hub only copies blocks |

A rank works on its packed vector alone, so updates and models now have the same runs, and P covers only the rank's blocks. A hello lists
strided ranges, one for each tensor. The hub checks that ranks hold every value once by a sum of hashes of the ranges' ends, in which
touching ends cancel. Sorting them would have been 3.3M ranges a site at 13B, on the head's thread.

The list of quiet stretches is rewritten for each rank. A part of a run may have all of that run's stretches, so every list on the LAN
has room for 12.

`bench/client/shares.py`: one Llama layer, the worst rank's bytes at its socket, in bits for each value that it holds. One run each.

| Ranks | Width 2,560, hidden 6,912: sent, got | 1,280 and 3,456 | 256 and 768 |
|---|---|---|---|
| 1 | | 5.17, 4.17 | |
| 2 | 5.18, 4.18 | 5.22, 4.21 | 5.18, 4.18 |
| 4 | 5.24, 4.23 | 5.50, 4.44 | 5.99, 4.84 |
| 8 | 5.54, 4.48 | 6.05, 4.89 | 8.42, 6.82 |

What is over the first row is mostly the blocks that a rank shares with its neighbours. At 13B and 8 ways, 640 columns are whole blocks,
and 1,728 take 14 for 13.5 (calculated).

## One layout for every split

Ranks gather the names and pieces of their tensors. Those with the same piece are replicas, and deal it out among themselves. That one rule covers
DDP, HSDP, replicated norms, stages and declared places, so no code knows what a mesh's dimensions are for.

No merge of the stages' lists gives the unsplit model's order. Sorting by name would have shut sites out of stored runs. So a refusal
carries the run's tensors, and the library joins again in that order. The hub logs that as a refusal and then a join.

FSDP's strided shard is taken as a plain one of what the later splits leave, which is how FSDP makes it. The tests number each value
before torch splits it, so they don't rest on this reading. With lossless codes, eight splits in turn give the export of unsplit sites bit for bit,
under the whitening rule, on the host's path and on the device's, run on a CPU.

Ranks merge only when all have a new model. So if rounds stop, a rank that got the last one late never merges it. A test that waited for that hung.
PyTorch ranks now merge once any has waited 16 steps. C++ ranks combine their own plans, and still wait.

## 12 sites of 128 ranks

`bench/run stripe --values 20e6 --round-s 1 --cores 4 --ranks 128 --tensor-parallel 8`, on a shared and busy machine.

| | 4 ranks a site | 128 at first | 128 at f84f1b8 |
|---|---|---|---|
| Until all sites train | | 36 s | 6 s |
| The hub's CPU for a round | 0.62 s (0.77 s at first) | 2.2 s | 1.6 s |
| Updates in a round | 11.5 | 10.3, with sites still joining | 11.3 |
| A round, for a pace of 1 s | 1.01 s | 1.08 s | 1.16 s |

One run each, at a load of 60 at first and of 200 later. The sites replay updates, so no answer is checked here.

The hub let 16 ranks fetch a whole model at once, so one site took eight turns. It now counts sites. And the fold searched every rank's part for
every run, which was 13% of the hub's time. It now walks them together. The second wasn't measured apart from other changes to the fold.
What is left is 0.6 ms for each rank and round, or about one core for 1,536 ranks: frames, the head's passes over its connections, and copying blocks.

## Restarts

The ledger had each site's steps and tokens, but they aren't final while an update of the last launch is in a round or an open delta. So the hub
tells them once that delta is judged. Waiting for that in `join` would have kept a site from starting in a region that is cut off, so it is a call of its own.

A loader goes on after the applied and the refused tokens. Two cases are off by a round of batches, once: work that a site dropped
unsent after a refusal is read again, and a refused last update may be booked only after the restart, which the next restart then skips.

What torch's checkpoints needed:

- They take each replicated value from any rank, and ranks may be a version apart. A number and a digest in two values could be
  paired wrongly, which reads as another run. They are now one value.
- They make an optimizer's state by an empty step, which counted as work. It is known by its caller's name. A test for a rate of zero and no gradient
  could come out differently on two ranks.
- They load after `join`. The site joins again with the loaded version, since only the hub can vouch for it. That costs a second download.
- torchtitan's container of optimizers has a hooked `step` but no rates, so its weight decay read as zero. Its parts are followed instead.
- torchtitan loads its fused matrices last. `resume` puts the run's weights back, or the first step would be dropped as one after a load.

torchtitan 0.3.0 has no CPU mode and expects a later torch than 2.13. `examples/torchtitan/shims.py` bridges both. Its models, parallelism,
trainer and checkpoints are the real ones. The test kills a tensor-parallel Llama and goes on with it as a pipeline. A two-layer DeepSeek-V3 with
expert parallelism, tensor parallelism and FSDP on four ranks also trained, once.

## Not built

Masters that are sharded apart from their parameters, as by Megatron's distributed optimizer, and those that an optimizer makes at its first step.
`ArraySite` has one rank.
