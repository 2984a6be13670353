# Rows that only one site trains

## The problem

Eight sites in two regions each learn their own words. The export ended at a loss of 0.88, against 0.21 for DDP.

Data-parallel Adam averages gradients before it normalizes them, so such a row moves by a whole update. Here it shrank twice: by the root of
a region's n sites, because a row's size was the root mean square over all of them, and by the N regions that a version averages.

## Options

| Option | |
|---|---|
| Sites report the rows that had a gradient | Momentum and weight decay move idle rows too, and every client would need it |
| A threshold for "moved" | One that errs multiplies a step by up to n |
| A larger strength for embeddings | Hubs aren't told which tensors those are, and experts have the same trouble |
| Spot one mover from the two running sums: the mean is then proportional to the root of the squares | Misses two movers, and takes two sites that oppose each other for one |
| **A third running sum, of w \|d\|** | Chosen |

Over a row, the squares of that sum against the sum of w d^2 give the share of the sites that moved it, with no threshold. It is 1 if all agree,
about 0.64 for independent noise, and k / n of that for k movers. Below a share of 0.5, the row's size at the sites is raised to what it would be at 0.5.
So it stays under the movers' own size, and dense rows don't change.

| `own-words` on 2 regions of 4 sites, in virtual time | Loss |
|---|---|
| Before | 0.62 |
| **A share of 0.5** | 0.15 |
| 0.64, which also touches dense rows | 0.08 |
| Synchronous AdamW | 0.09 |

On the stand-in it took 262 steps with it and 266 without. Through real hubs, with [the stronger whitening](strong-directions.md) too, one run
ended at 0.44, against 0.57 with all words everywhere.

It costs two more operations a value for each update, and a third vector where a region has more sites than credit.

## Left

Nothing gives back what the mean over regions takes, beyond the outer gain. At 1.2 bits most decoded values are zero, so an owner can't tell
an idle row. A region of one or two sites therefore gains nothing from this.
