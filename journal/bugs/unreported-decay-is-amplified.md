# Decay that a site didn't report was amplified

**Found by** the project's own study of the update rule.

**How it showed.** A NumPy or C++ site applied decoupled weight decay and didn't report it. Values without gradient then decayed several times too fast, and drifted.

**Cause.** The hub whitened the decay and multiplied it by the gain, like any work.

**Fix.** Values without gradient all shrink by one share, whatever their size. A site that has never reported a decay looks for four such among the 64 sampled values of each fp32 tensor
(`DecayShownBy`), and reports that share for the tensor. A wrong share would do little harm, since the site takes out of its update just what the hub puts back.

**Tests.** `test_unreported_decay_acts_once`, `TrailTest.ValuesWithoutGradientShowTheDecay` and `TrailTest.NoGradientOfAnySizeLooksLikeDecay`.

**What it did to training.** Four sites in two regions trained a next-byte model with two embeddings, for 600 steps of AdamW. These are the exports' held-out losses:

| Seed | Before | After | Reported |
|---|---|---|---|
| 0 | 2.286 | 2.285 | 2.278 |
| 1 | 2.278 | 2.274 | 2.265 |
| 2 | 2.287 | 2.286 | 2.282 |

**What remains.** Where every value has a gradient, the steps are the same as those of some loss with no decay, so nothing at the site can tell them apart. Taking the part along the weights
for decay would cost the gradient's part its gain. Narrow types round the decay away, and ranks would each find their own share where the hub takes one. These sites must still report.
