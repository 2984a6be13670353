# Say

**The problem.** An update sums its steps, and was then weighted by its tokens. So a site's pull on the model went with its
steps times its tokens, the square of its pace. We measure say with two sites whose data pulls the weights to 0 and to 1: the
export settles at the second one's say. A site that accumulates four batches had 0.15, where its tokens ask for 0.50.

## Options

Only the last of each group was built. The others were worked out on paper.

| The weight of a step | Trouble |
|---|---|
| Its tokens, over the sum in this round | A slow site is absent from some rounds, and the others' weights rise in those. Two regions 4 times apart: 0.27 for 0.50 |
| Its tokens, over the sum of all members' tokens a step | Exact and always stable. But one site that is 25 times slower halves its only peer's progress |
| **The same, scaled so that the model makes the token-weighted mean of the members' steps** | The weights can add up to more than 1 |

The last is FedNova's scale, and keeps the number of steps that the old rule made. In a direction that a few steps settle, every
update is the whole correction, so the sum of the weights must stay under 2. For steps 4 times apart it is at most 25/16, so a
bound of 1.6 costs those nothing. Past it, the members that are over 5 times slower are capped. The bound is reasoned, not measured.

**Adam.** It divides by the gradient's size. When that is mostly noise, a batch four times larger follows the true gradient twice as
far, so weighing by tokens would give 0.67 for 0.50. Without noise, the root of the tokens would give 0.33. The hub can't tell
these apart from sizes: scaling by an update's size would turn noiseless SGD into a vote. Adam's second moment can't either,
since gradient clipping and an undivided accumulation both change it. The agreement in sign of two consecutive gradients is free of
scale and of the optimizer, so sites report that.

**What we guessed wrong.** We expected right weights to be enough in both tiers. Between regions they gave 0.61 and 0.39 for 0.50
and 0.33. A region's sites drift towards their own data until the prediction pulls them back, and a fast region drifts four times as
far, so each of its steps pulls less. Regions now follow the prediction over the same number of their own steps. Where versions are long
enough for all regions to reach the largest pull, this does nothing, and the bias remains in directions that a version's steps settle.

## Results

SGD, default settings, real hubs on loopback, 15 s each.

| The second site | Right | Before, one region | One region | Two regions, weights alone | Two regions |
|---|---|---|---|---|---|
| Three times the batch | 0.75 | | 0.75 | 0.75 | 0.75 |
| Four batches a step | 0.50 | 0.15 | 0.50 | 0.61 | 0.51 |
| Half the speed | 0.33 | | 0.34 | 0.39 | 0.34 |

`tests/python/pytorch/test_weights.py` has the same for Adam with noisy gradients. In a 25 s run of the stand-in with five sites of
100, 400 and 4,000 ms steps, the lab's `say_error` fell from 0.055 to 0.006.

**Not known.** Whitening also multiplies a noisy region's pull by the root of its sites. The leader allows for that when sites report
noise, which SGD sites and the stand-in don't. No run measured it.
