# A region whose link can't carry a sketch loses its work

**Found by** a review of what the checks excuse. **It is open.**

**How it shows.** On a hundredth of the others' link, none of a region's work counts. Its sites are told. In the pace tests' world, over 1,100 s:

| Link | The region counts for, beside a peer | Its work's age |
|---|---|---|
| A fifth | 0.6 | 7 |
| A tenth | 0.1, and 0.3 after 300 s | 13 to 27 |
| A twentieth | Under 0.1, and nothing for 200 s | About 30 |
| 0.03 or less | Nothing | |

**Cause.** At a hundredth, one pass of a sketch at the fewest bits takes 12 versions, and so does a delta. The passes of 1.2 bits that bring a sketch close take 60 each, and work may be 39 old. At a twentieth, the model
moves in one pass as far as the pass gains, so the sketch stays at its bound. The simulator's marks are all positive, which is the worst case for that.

**What was tried.**

- **Mending the transfer.** [A checkpoint starved the sketch](checkpoint-starves-sketch.md), and a source could forget it. That mended the simulator's tenths of a link, but not a hundredth.
- **Letting work be older.** With S = 16 the first sketch came after over 300 versions, and no work was applied in 1,100 s.
- **Slowing the run.** With periods 5 and 10 times as long, three deltas were applied, and no sketch came close in 120 versions. It would also cost more than the region is worth. In `headwater-study`, with 300K values
  and one seed, four regions reached a loss of 1.95 in about 460 steps. Five regions with versions 5 times as long were at 2.15.

**Test.** `Pace.KnownBugALinkTooThinForASketchKeepsSomeOfItsWork`.
