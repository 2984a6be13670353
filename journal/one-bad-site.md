# One bad site

**The problem.** Ten steps at 30 times the learning rate, at one of four sites, raised the export's loss from 1.85 to 2.17. The screen
refuses only updates that are 100 times the usual size, and a tighter refusal would reset honest sites.

So size is now a factor on the weight, in both tiers. The options were weighed on paper, and the constants are judgement.

| Compare with | Trouble |
|---|---|
| The member's past alone | Limits a warm restart that all make |
| Its peers alone | Of two sites, the one that is still training is limited when the other's rate reaches zero, or when the other starts its warm-up |
| **Both: over 5 times each** | A divergence that grows by under a quarter an update isn't limited until it is about 10 times its peers |

Limited work is cut to the usual size, not to the threshold. A burst also leaves the codec's error in the region's next deltas, at
about half its size each time, and the same rule catches those. A member's past rises slowly and never above twice its peers', so a site that stays wrong stays limited.

Steps that agree add up with their number, and steps of noise with its root. A size is allowed the larger of the two, so slow and fast sites compare without a false alarm.

**What we guessed wrong.** The threshold was 3 at first. Two sites that both unfroze a layer, a round apart, jumped 4.5 times, and the first was limited.
And a site's first update can be tiny if it has several optimizers, which made its only peer look 37 times too large. So a first piece is no longer anyone's only measure.

## Results

The example's GPT, default settings but a threshold of 3, one run each. The burst is followed by 700 and 300 more steps.

| | Limited by | To | Export's loss before | Its highest afterwards |
|---|---|---|---|---|
| Two regions of two sites | The region | 0.06 | 1.66 | 1.66 |
| Four regions of one site | The leader | 0.05 | 1.96 | 1.95 |
