# A sketch for a region that is far behind

## Problem

Every hub needs every step, and a fifth of a link can't carry them. Such a region was [left behind](cut-policy.md), and its work was
discounted and then refused. After a cut of 90 s, a region's work counted in full only after 108 s, when the missed steps were in.

## Options

We had put a coarser stream aside as worth 1.5%. That was measured on one dictionary, where a region brings only more of the same.
So we ran `headwater-study` again, at 381adb8 with a throwaway patch: 300K values, five regions of six sites, and the first on a fifth of a
link. Figures are the steps to the loss that equal links have at steps 240 to 560, as a ratio. In the last column the thin region alone reads C++.

| | One dictionary, 3 to 5 seeds | Its own text, 2 seeds |
|---|---|---|
| All steps have 0.4 bits | 1.42 | |
| All periods are 2.9 times as long | 1.27 | 1.50 |
| Its work is lost | 1.084 | Not reached in 800 steps: a loss of 2.51, against 2.07 |
| It gets each slice at 0.385 bits, with error feedback at the owner | 1.076 | 1.255 |
| **It gets 0.385 bits of what its copy is off by, a version later** | 1.071 | 1.222 |

On one dictionary the gain is still about 1%, and we nearly stopped there. With data of its own, it decides whether the model learns that data.

Coarse slices come a version sooner, but did no better, and a lost slice or residual would be an error for good. A sketch corrects itself.

## Design

- **A source starts from zeros.** Starting from the hub's last exact version would need the source to rebuild that. From zeros it takes 2 to 5
  frames of 1.2 bits on the stand-in, and the same path serves a start, a lost source and a restore. A real run's weights are larger beside its steps, and will need more.
- **Frames are named by a hash chain.** Both ends hold the same copy exactly when the names match, whoever restarted.
- **P3 and P4.** A sketch goes by a version's number, with the ledger's digest, only while it is off by less than S + 1 times what a version moves the model.
  Otherwise the region's version stands still, and its work ages as before. A language model sits at 2.1 to 2.5 times. Our first bound, of the square root of S + 1, was right at that level.
- **Its deltas leave ahead of the beat.** They had always missed a cut. That took the age after a cut from 5 to 4, and so to full weight.

## Results

`bench/run uneven`, with 2M values and synthetic sites, one run each, on 32 cores at a load of 100 to 350. "Keeps" is goodput.

| | Before | With a sketch | Mean discount | Period, against the usual |
|---|---|---|---|---|
| One of 5 on a fifth of a link keeps | 0.17 | 0.95 | 0.61 | 3.02 s, 3.12 s |
| Three of 28, with 6M values, keep | | 0.89 | 0.80 | 4.85 s, 5.3 s before the links fell |
| The same with 2M values | | 0.02 | 0.28 | 7.7 s, 4.6 s |
| After a cut of 90 s, work counts in full after | 108 s | 18 s | 0.62, with the cut's own work | 3.02 s, 3.39 s |

The missed bytes need 40 s, so the target was 59 s. The hub itself is current again only after 120 s, and until then steps have 0.8 bits.

With 2M values a fifth is 0.3 Mbit/s for 27 peers. A thin hub kept losing its connections, and no sketch began. With 6M it took 80 s to begin, and the fall of the links
left one gap of 16.6 s. Both clusters were well above the 2.8 to 3.7 s of earlier runs even on equal links. The machine was loaded, and we haven't shown that this is why.

Real training through real hubs: 2M values, five regions of two sites, 240 s, with one link at a fifth from 10 s on. One run each, side by side, and
one build with sketches on or off. Without, the thin region's work still counts at a discount for the first 120 s.

| Validation loss | Without | With |
|---|---|---|
| One dictionary | 2.061 | 2.049 |
| The thin region reads C++ | 2.670 | 2.548 |

## What failed

- **Not hurrying.** With a sketch the work is fresh, so we gave the hub only the least room. The others kept nearly all their bits, and work still counted in
  full after 21 s. But a simulated hub then needed over 90 s to return from a cut of 60 s, without its vote. It is the commit "Don't hurry the catch-up of a hub that has a sketch", and its revert.
- **A sketch to the very end.** It took the room that the last steps needed, and a hub hovered five versions behind. It now starts at 16 versions and stops at 8.
- The simulator's marks are all positive, which the entropy codec follows badly. There a sketch sits at its bound, and the work is 5 to 13 versions old.

## Left

- A thin region's say is about 0.6 of its share, because its work is about 7 versions old when it is applied.
- A hub must have served once. One that starts or restarts on a fifth of a link first fetches version 0 or a checkpoint, which takes 80 or 170 periods (calculated).
- The hub that follows takes up to 12 bytes a value more, and its sources 4 between them. `plan` doesn't count that.

## An open failure

In the run of 28 regions with 2M values, in which the thin hubs kept losing their connections, the lab also reported P2. One thin region's delta was in the marked matrix
0.0039 times, where the ledger gave 0.018. The cause is not known, and the run was not repeated.
