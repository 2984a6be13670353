# The gap to synchronous AdamW and Muon, on a real vocabulary

## The problem

The stand-in flatters the update rule. Earlier studies on a transformer that reads bytes put Headwater at 1.5 times the tokens of tuned
synchronous AdamW, and at 2.0 to 2.7 times the steps of tuned synchronous Muon. They also found that an unwhitened embedding at a much
higher rate saved 15 to 20%. Nobody knew whether any of that held with subwords. This entry changes nothing in the product.

## Method

`bench/run rule wide` is the model on which changes to the rule are now judged. [The benchmarks](../docs/benchmarks.md#steps-that-a-transformer-needs)
have its method and its current figures. Below, a cell is the steps to a loss of 3.75, with AdamW at the sites and a head of its own, unless it says otherwise.
A recipe is written as the inner matrices' rate, the embedding's and the head's, in thousandths, and then the steps of warm-up.

**Everything is from seed 1, on which the recipes were tuned, unless another seed is named.** The published figures are from seeds 2 to 4.
One recipe's steps differ by up to 4% from seed to seed, and a small change of the codec moved one run from 225 to 222. So a difference under 4% means nothing.

- Weights are averaged over a fixed share of the run, and not over a fixed number of steps. A fixed lag would add the same steps to both sides, and flatter every ratio.
- Headwater is judged on the average of its regions' mean model. An acknowledged version comes about 11 steps later, once in a run.
- Both sides see the same rows in each step, and no row twice.
- All weights decay at the pace of the inner matrices, since the hubs here take one figure for decay.

## Tuning

Each side got a descent along one setting at a time, by factors of two, with beta2 at 0.95. Those of Headwater were cut short when beta2 turned out to matter.
Then each side got two to seven more trials at 0.995, with finer steps of the rate. `bench/run rule wide --tune` prints a recipe's neighbours.

| Way | Chosen | Steps | Others, at a beta2 of 0.995 | At 0.95 |
|---|---|---|---|---|
| Synchronous AdamW | 2, 64, 4, 16 | 162 | Rate 1.4: 164; 3: 173. Head 8: 172. Embedding 128: 168 | 164. Rate 1: 183; 4: 208. Embedding 32: 180. Head 2: 187 |
| Synchronous Muon | 8, 128, 4, 4 | 148 | Warm-up 8: 150, and with rate 6: 152 | 149. Warm-up 16: 153, and with embedding 8: 214; 64: 163; 256: 157 |
| AdamW at the sites | 3, 64, 4, 16 | 213 | Rate 2: 222, and with embedding 32: 224; head 2: 235; head 8: 246; warm-up 8: 220 | 263 at best, of 12 |
| Muon at the sites | 4, 64, 4, 16 | 244 | Rate 3: 248; 6: 260. Head 8: 252 | 285 at best, of 5 |
| Tied, synchronous AdamW | 0.5, 8, 32 | 233 | Rate 0.7: 240; 1: 257 | 244. Rate 0.25: 273. Embedding 4: 255; 16: 266 |
| Tied, synchronous Muon | 4, 16, 8 | 193 | Rate 3: 192; 6: 199 | 192. Embedding 8: 214; 32: 217 |
| Tied, AdamW at the sites | 2, 8, 16 | 271 | Rate 3: 302. Embedding 4: 284; 16: 280 | 328 at best, of 7 |
| Tied, Muon at the sites | 3, 16, 16 | 307 | Rate 4: 312, and with embedding 8: 323 | 383 at best, of 4 |

Muon at the sites is worse than AdamW at the sites, in both forms. The hub's whitening already does Muon's work, on a mean that has less noise.

## A site's beta2 must remember its rare tokens

With no delay at all, Headwater still needed 228 steps against synchronous AdamW's 164. On bytes it had needed fewer than AdamW, so we suspected the vocabulary.

| Beta2 | Headwater | Synchronous AdamW |
|---|---|---|
| 0.95 | 280 | 164 |
| 0.995 for the head alone | 233 | |
| 0.995 | 225 | 162 |
| 0.9995 | 222 | |

Our explanation is this. Between two sightings of a token, its row of the head gets a small gradient that lowers its logit. Once Adam has forgotten the last sighting,
it scales that small gradient up to a full step. All sites agree on that step, so no mean removes it. A site sees a token 8 times less often than the whole batch does.

With 256 tokens a site and step, 65% of the vocabulary comes less than once in 20 steps, and those tokens are 14% of the text. For the whole batch they are 0.05% of it.
A real site has tens of thousands of tokens in a step, so the effect should be far smaller there. That is not measured.
The benchmark uses 0.995 on both sides. The earlier studies had 0.95.

## The embedding

The user keeps one rate of 2 for everything. "Times 16" is the hub multiplying the embedding's step, which `factors` does in `hubs.cc`.

| The embedding's step | Own head, seeds 1 and 2 | Tied |
|---|---|---|
| Whitened, as today | 307, 303. A rate of 3 takes 305 | 314 |
| Whitened, times 16 (tied: times 4) | **235, 223** | 285 |
| The plain mean, times 16 | 231, 228 | |
| For comparison: the user tunes the rates | 213, 226 | 271 |
| The user tunes the rates, and the embedding gets the plain mean | 222, against 222 whitened | 309, against 271 |
| The user has raised its rate 32 times, and the hub multiplies by 16 as well | 381, against 222 | |

- **The higher rate gains 25%, and leaving out the whitening gains nothing.** On bytes, neither gained without the other. That finding doesn't carry over.
- A tied table must stay whitened: the plain mean costs it 14%, or 27% at a beta2 of 0.95. An unwhitened head of its own costs 15% there (323 against 280).
- The hub's factor is as good as the user's own rate.
- **It doesn't close the gap to tuned synchronous training,** which gains even more from the same rate (221 steps to 4.0 with one rate, and 94 tuned).
  It is a gift to users who haven't tuned. The embedding starts with a spread of 0.02 here, and a larger start would probably leave less to gain.
- A fixed factor hurts users who have tuned, as many users of Muon have.

| Final loss of a small job | Today | Times 8 | Times 8, unwhitened |
|---|---|---|---|
| `transformer`, on bytes | 1.822 | 1.822 | 1.815 |
| `fine-tuning`: the new text, and the old | 2.171, 2.796 | 2.183, 2.829 | 2.172, 2.822 |

So a fine-tuning job gains nothing, and forgets a little more.

## Where the rest of the gap is

The recipe is 2, 64, 4, 16 in every row, so the lower rows may be undertuned. Each row adds its change to those above it.

| | Steps to 4.0 | To 3.75 | Factor |
|---|---|---|---|
| The product | 134 | 222 | |
| A free exchange between regions | 109 | 181 | 1.23 |
| No late reply | 107 | 177 | 1.02 |
| Rounds of one step | 104 | 174 | 1.02 |
| Synchronous AdamW | 94 | 162 | 1.07 |
| Synchronous Muon | 84 | 148 | 1.09 |

A free exchange has a lossless version after each round, with no delay and a full pull, and keeps the outer rule. With Muon at the sites it gains 1.30 (188 against 244).
**The exchange is the only delay that costs much here.** On bytes, the late reply cost 1.2 and the two-step rounds 1.1.

| Part of the exchange that is free | Steps |
|---|---|
| Nothing | 222 |
| The codec | 221 |
| The wait for earlier shards, as if each shard were sealed as it is sent | 218 |
| That, with a full pull | 209 |
| All the time from a round to its version's arrival, with versions of 8 steps | 199, or 202 with a full pull |
| That, with a full pull, and lossless | 188 |
| Versions of 2 steps with no delay, lossless, with today's pull | 212 |
| The same with a full pull: the free exchange | 181 |
| A free exchange only for the embedding and the head; for attention; for all inner matrices | 206; 199; 188 |

Today's pull throws away three quarters of what a free exchange would give (it is a twelfth at that period), and a full pull alone gives nothing (221). They gain only together.

Run on to a loss of 3.45, Headwater needs 500 steps and synchronous AdamW 395, or 423 at half its rates. That is 1.27 times, where it was 1.43 at 4.0 and 1.37 at 3.75.
The gap grows from 40 steps to 105, so it isn't only a cost of the start.

## Ideas for bearing the delay

| Against 222 | Steps |
|---|---|
| An own share of 0.4; of 1 | 222; 224 |
| An own share of 0.3 with a full pull; with late seals too | 232; 222 |
| A lead of 1.9 | 230 |
| A memory of 20 steps | 229 |
| A gain of 2.7 in place of 1.9, at 0.7 of the rates, so that regions drift less | 240 |
| Sites train ahead of their region, by half of its model's distance from its mean over 24 steps | 224 |
| They train behind it by as much | 257 |
| The hub whitens twice each update less the last one, at the size of one | 213 |

The two rows in which sites train ahead or behind were our own idea, and it failed. So did the guess that less drift at a higher gain would help.

The two best were tried again on new seeds, with the tuned recipe. Each gains about 4%, in all three seeds, but by amounts near the noise. They weren't tried together.

| | Seed 1, at a rate of 2 | Seed 2 | Seed 3 |
|---|---|---|---|
| The product | 222 | 226 | 222 |
| Twice each update less the last | 213 | 207 | 218 |
| Late seals with a full pull | 209 | 212 | 219 |

Late seals are imitated with `{"delay_steps": 1.3}` in the rule, and a full pull is `{"most_pull": 1, "pull_steps": 1}`.
The ideas that needed code were throwaway wrappers around `Hubs` and `Rounds`.

## A larger batch

At 2,048 tokens a step, synchronous Muon is only 1.09 times as quick as AdamW, or 1.2 when tied. On bytes it was 1.9 times. **Much of our better ratio against Muon is that weaker rival.**
With four times the batch, and one or two recipes a side, these are the steps to 3.6:

| Synchronous AdamW | Synchronous Muon | AdamW at the sites | Muon at the sites |
|---|---|---|---|
| 101 | 76 | 127 | 138 |

So the ratio to AdamW stays at 1.26, and the ratio to Muon rises to 1.67 or 1.82. Both rivals were best at the highest rate that was tried, and so they may be quicker still.

## Advice

1. **Keep whitening the embedding and the head.**
2. If the default is to raise an embedding's rate, let the PyTorch wrapper decide, since it alone knows which tensor is a lookup table, whether it is tied, and its rate.
   It would declare a factor for the tensor, and the region would apply that after whitening and before weight decay, as `hubs.cc` does.
   Take `max(1, 16 * inner rate / embedding's rate)`, with 4 in place of 16 for a tied table, so that a user who has tuned gets no more.
   Give it only to Adam's kin, and only to a run that starts from random weights. That formula is derived from the tables above, and has not itself been run.
   The 16 is known only at a width of 256, with a start of 0.02. Check another width first. The gain against tuned rivals is zero, so a line in the manual may be the better buy.
3. Spend the effort on the exchange between regions: late seals, and with them a full pull for sites that bear it. [Ringing](ringing.md) says why SGD doesn't.
   Expect about 4% from that, and as much from twice each update less the last. Even a free exchange gives only 19%.
4. Faster replies and shorter rounds have 4% to give on this model, at most.
5. Advise AdamW at the sites, and not Muon.

## Not checked

More than 8 sites or 4 regions, other widths and depths, a decaying rate, runs over 500 steps, the regional codec, and real hubs.
The main job has 96 sites in 8 regions. A panel of 256 rows is a whole width here, so this model says nothing about panels at 13B.
