# Quarantines on evidence that sound data doesn't give

**The problem.** [The first jury](broken-members.md) judged by agreement alone. It refused [a site that replayed old data](bugs/replay-site-is-quarantined.md) and [a newcomer](bugs/newcomer-is-taken-for-a-wrong-sign.md),
and [missed most wrong signs](bugs/wrong-sign-is-missed.md). Refusing sound work is the worse error. A site's agreement depends on its peers' data, so a fault must show as a change in the site itself.

The rules for a wrong sign have since been replaced by [a trial](sign-trials.md).

We recorded ten runs of `bench/client/broken.py` on real hubs, with all sites trusted. One site changes at step 100.

## A wrong sign

| The odd site | Its loss, every 8 steps | Its peers' | Its agreement then |
|---|---|---|---|
| Flipped, one of 3 | 2.5, 2.8, 3.9, 5.1, 6.3 | 2.5 | 0.09, -0.41, -0.53, -0.59, -0.59 |
| Flipped, one of 8 | 2.5, 3.6, 4.9, 6.0, 7.0 | 2.3 | 0.04, -0.21, -0.33, -0.28, -0.25 |
| Flipped, alone in its region | 2.6, 5.6, 10.0, 12.3, 13.9 | 2.6 | |
| Flipped, one of 3, at a quarter of the rate | 2.9, 2.9, 2.8, 2.7, 2.8 | 2.7 | 0.54, -0.41, -0.53, -0.62, -0.65 |
| **Russian** | 8.6, 4.7, 3.4, 2.7, 2.4 | 2.4 | 0.12, -0.19, -0.20, -0.14, -0.12 |
| **Russian over 16 steps, at a quarter of the rate** | 3.9, 5.9, 7.2, 6.7, 6.3 | 2.8 | 0.66, 0.20, -0.05, -0.12, -0.10 |

Peers oppose other data only once the model is learning it, and its loss then falls. So two patterns count:

- **The loss climbs while the site is opposed,** with no jump, to twice the highest of its peers' in 64 steps. A faint opposition needs three times. Theirs must not have risen, as it does if they change their data.
  A rise before the opposition [doesn't count](bugs/blend-is-taken-for-a-wrong-sign.md).
- **The site turns into its neighbours' mirror, and keeps their loss.** New data on either side would part the losses.

A site whose loss doesn't fall in quarantine is released after 32 steps.

| Also tried | Result |
|---|---|
| Only limiting sizes | A lone wrong sign took the loss from 2.15 to 4.21 |
| A rising loss alone | It withheld 62 steps of a sound site whose loss drifted, and the table's last row climbs like a flip |
| The loss along steps with no merge | Too few steps have none |
| The same batch's loss after a step | It tells them apart, but every loop would need another forward pass |
| A flipped site should oppose its own earlier work | Our guess, and wrong: -0.06 to 0.1, as for Russian |

## Noise

Data that the model already fits has no agreement and no course. But a row of a true gradient is a mix of the layer's inputs, which lie in few directions.
So between two distant stints, the agreement varies from patch to patch by more than chance. We call that ratio the **grain**.

| Gradients | Grain |
|---|---|
| Sound, at widths of 64 and 256 | 1.5 to 4.5 |
| Random signs, from 20 steps on | 0.9 to 1.2 |
| 1% corrupt, from 32 steps on | 0.7 to 1.2 |

Beside the earlier conditions, noise now needs a grain under 1.2, at a site that has had over 1.5. A model with white inputs never has grain. There it was enough that the site had just lost its course, [until that struck a sound site](bugs/muon-is-taken-for-noise.md).

## Both kinds of error

These 22 runs came after the rule was settled. They have a new seed, and other texts, widths, rates and layouts. One run each.

| Sites | Quarantined |
|---|---|
| Sound: Japanese, C headers or Russian, at once or blended in, at a site, a pair or a region; one page learnt by heart; Muon, SGD, an eighth of the batch; 12 times the rate for all | 0 of 12 |
| Flipped: alone in a region (twice), a whole region, with one neighbour, at a low rate, and from the first step | 6 of 6, and none was released |
| Flipped, and 3 times slower than its neighbours | 0 of 1 |
| Random or corrupt | 3 of 3 |

With one faulty site of nine in a Llama, the final losses were 1.734 for noise and 1.738 for a flip, against 1.736 if that site left. Nothing is known for a large model.

## Data that keeps drifting

We then tried a linear regression of 37K values, with reported losses. Both flips were found. None of nine sound jobs with a lasting tug or a sudden new target was touched.
But a target that moves in every step did get a sound site refused for 40 to 60 steps, in all of eight runs. In two, it was the peers' target that moved, and that is why their loss must now be steady. The other six stay open.

We built a trial that refuses nothing: hold the suspect's update for 16 steps, so that it keeps its own steps in full, and see what its loss does. A drift's grew by at most 1.3 times, and one flip's by 2.3.

| The trial convicts | Sound drifts refused | Flips missed in the Llama |
|---|---|---|
| From 1.1 times | 4 of 6 | Not run |
| From 1.6 times | 0 of 2 | 1 of 2 |
| The same, or at once at 5 times the site's best loss | 2 of 4 | 1 of 6 |
| The same, or if it stays that high and still rises | 3 of 6 | 1 of 5 |

A flipped site's loss can level off, so it can pass such a trial, and its long update then counts. We took the trial out.
But 2 of 3 flips were then missed too, on overloaded cores: uneven updates had turned the climb into jumps. So some of those misses may not have been the trial's. A loss that stays far up and rises by another quarter now counts as a climb.
[A trial that judges the fall after the hold](sign-trials.md) later solved this.

## What looks alike

| Missed | The sound site that sends the same |
|---|---|
| A wrong sign with no reported loss | One that turns to data which its peers have been undoing |
| Noise from the first step | One that has white inputs, and data that the model fits |
| Even noise | One that [adds noise for privacy](bugs/privacy-noise-is-quarantined.md) |
| A bad data file | One with another language |

The other way round, data that turns into the exact opposite of the peers' data is a wrong sign in all that a hub can see.
