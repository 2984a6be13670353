# The hub's data path

## The roofline

A region of Halvard's job takes in 12 updates of 13B values every 0.8 s, and sends as many models back. From the kernels'
speeds on an idle core, TLS needs 81 cores, the fold 37 and the wide-area codec 26: about 145, before whitening. The goal
was 240. But no machine could have used them, as the work was capped at 4 threads or 1, behind one lock a stripe.

## The bottlenecks, as they moved

| What limited it | What was done |
|---|---|
| Passes on 4 threads, mixing and checking on 1 | One pool on all cores, where a round's work goes first |
| Scratch of a whole shard, 203 MB at 13B, made anew for each mix | Tiles of at most 65,536 values. They are the entropy codec's frames, so no stored byte or digest changed, as smaller shards would have needed |
| One lock over a stripe, and no fold during a seal | A lock for each tile. A fold that reaches a tile first seals it itself, so neither waits for the other |
| Twelve passes over the sum, one for each update | One, with the sums in registers |
| A credit of 8, so that 12 sites were summed in two batches through a whole vector | Credit by bytes |
| Four socket threads | As many as the stripe's size needs |
| Now | Nothing stands out: TLS and the kernel take about 40%, whitening 20%, the global tier 24% |

With `bench/run stripe --values 110e6 --regions 3 --round-s 1 --bits 4`, intake went from 403M to 1,088M values a second,
and CPU from 43 ns a value and round without whitening to 33 to 35 with it. That would be about 550 cores for Halvard, so
**the goal of 240 is not shown**. The machine had 4 to 6 runnable threads for each core, so these are upper bounds.
At the default of 5 bits, with 6 threads a core, a run took 42 ns.

The main job fills a 32-core Zen 3, so there every core that a hub saves is time. In single runs at 4 bits both ways, its worst
hub took 191 s of CPU in 150 s and sites were busy 0.957. At 8 bits those were 257 s and 0.874. **The goal of 0.98 is missed.**

## Options that lost

- **oneTBB.** Its workers spin before they sleep, and a hub shares its machine in every test. It would also go into the
  client's wheel. The pool is one small file. It was not measured against TBB.
- **A socket thread for each core.** For 10M values, 1, 2 and 32 threads took 9.7, 10.1 and 10.7 s of CPU in 15 s, and 485,
  500 and 604 MB.
- **Swapping A for an empty vector at a seal.** It needs no order among tiles, but costs up to 4 bytes a value.
- **Decoding a slice once.** It is decoded to check it before the vote, for the preview, and to apply it. Keeping the values
  costs 4 bytes each. Fusing the first two would save about 4 cores of a region, and put the vote behind the preview.
