# Contracts in place of guesses

## The problem

By release 0.2.0 the wrapper had a guard for each misuse that a model acting as a user had tried. The next such trial then found a sound loop that the guard stopped:

| Guard | Sound jobs that it stopped |
|---|---|
| Searches for the rate, by the rate's growth and by function names | [Going on with another optimizer](bugs/next-optimizer-is-taken-for-a-search.md), and an exponential warm-up by hand |
| Changed masks, by a buffer's values | [A float count](bugs/count-is-taken-for-a-mask.md) |
| Steps that no optimizer made | [SAM in bf16](bugs/probes-are-taken-for-training.md) |
| Unsaved buffers that differ | A longer context in torchtitan. A RoPE table whose `pow` differed in one bit: at 8,192 positions that is 1.3e-5 of the table, over the limit of 1e-5 |
| One large edit | QK-clip, between steps 118 and 154 of 400 |

The guards also missed the misuse in its other forms, so 19 tests were expected to fail. In each of those a sound loop makes the same calls and writes as the harmful one.

## What was done

- **Deleted:** the guards against searches, masks, loads of a few rows (a digest of every step's weights) and rebound arrays. The manual states each as a rule, once.
- **Now warnings:** steps that no optimizer made, and unsaved buffers that differ. A wider tolerance for those buffers would not do: a longer context changes a table's shape, and YaRN changes all of its values.
- **An explicit call:** `site.editing()`. It judges what came before the block as usual, so it hides no earlier load, and takes a new sample after the block.

## What can't be known

A rule in the manual is no fix, so these are open bugs again. Their tests are back, as expected failures, most of them in `test_look_alikes.py` and `test_rebinding.py`.
In each row, both loops give the site the same calls and the same bytes up to the moment at which it must send, and they want different outcomes.

| The harmful loop | The sound loop |
|---|---|
| [Raises its rate linearly as a search](bugs/unannounced-changes-pass-as-work.md), and later loads its first weights | Warms up. The steps are in versions before the load comes |
| [Loads or sets one row](bugs/row-edit-overshoots.md) | Revives a dead row of a codebook with those values. Reading all values would show the write, but not its meaning |
| [Loads without `before_update`](bugs/guessed-loads.md): `w[:] = saved; site.step()` | Solves in closed form: `w[:] = solution; site.step()`. Requiring the call would stop every such loop that 0.3.0 allowed |
| [Decays and reports nothing](bugs/unreported-decay-is-amplified.md): `w *= 1 - d` | Takes a gradient step on a penalty, or keeps a running mean: `w -= d * w`. Requiring `decay` would stop every loop that has none |
| [Rebinds `w`, and keeps the first array](bugs/rebound-array-is-not-sent.md) | Keeps that array frozen, or steps at a rate of zero |
| [Computes the weights from sums](bugs/ftrl-undoes-merges.md), whatever they were | Solves a quadratic in one Newton step, which also ends in one place from any start |
| [Steps `a` and `b` for two tasks](bugs/optimizers-in-turn-count-as-one.md): two steps | Steps `a` and `b` of a GAN: one step |
| [Sets a float mask's zeros to one](bugs/count-is-taken-for-a-mask.md) | Counts each label once, and wants the mean |
| [Loads an average, and steps on an old gradient](bugs/weight-averaging-ends-in-an-error.md) | Loads a checkpoint, and trains one last step with that gradient. It must hear that the step is lost |
| [A late C++ rank whose last step changed nothing](bugs/cpp-rank-ends-late.md), without `BeforeUpdate` | A rank whose last step is still on its device |

## Why a large edit is still an error

Two other ways would have let QK-clip through with no call.

- Take every edit of a part of the model as work. Pruning once, or resetting a layer, would then be amplified into the run with no word. Today it is stopped and undone.
- Take a rescaling of rows as work. That is one more guess, on 64 sampled values a tensor, and the next recipe would need another.

The price is that a job which hasn't made the call still stops at its first large clip. Nothing is damaged, and the error names the call.

## The step's state

`TorchSite` had five flags for where a step stood. They were three facts: where the loop is in an optimizer's step (now `Phase`), which optimizers have had their turn in the site's step,
and the count of steps at the last drop. One enum for all three would have needed a member for each combination, since a second optimizer writes while the first one's turn is remembered.
