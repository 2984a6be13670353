# Under a user's momentum, an export lacked most of its last steps (partly open)

**Found by** an independent test of the core.

**How it showed.** With `outer_momentum = 0.9`, a drained run exported 261 of 300 steps, and 0.27 of the last one.

**Cause.** Under a user's constants, regions looked ahead by only one outer step, and the closing version made just that step.

**What failed.** Paying M out at the closing. Sites had repeated the work that they didn't see, so it overshot.

**Fix.** Regions now look ahead until they see each step once, or at the rule's gain if that is less. The closing version then pays M out at that gain.
A rule that already shows as much is unchanged, such as DiLoCo's 0.7 and 0.9. These are exports' losses at a momentum of 0.9, in virtual time, with one seed.

| Job | Before | Only paying out | Now |
|---|---|---|---|
| `fine-tuning`, 100 steps, decayed | 2.914 | 3.215 | 2.634 |
| The same at a constant rate | 2.687 | 3.041 | 2.595 |
| `window`, 300 steps, decayed | 2.426 | 2.422 | 2.350 |
| `curves`, 400 steps, decayed | 0.0040 | 0.0041 | 0.0011 |
| `convnet`, 200 steps, decayed | 0.529 | 0.537 | 0.490 |
| **The same at a constant rate** | 0.475 | 0.491 | 0.486 |
| **`bowl`, decayed** | 0.00189 | 0.00189 | 0.00194 |
| **The same at a constant rate, where its sites swing to a loss of over 1,000 either way** | 6.5 | 29 | 82 |

**A rate alone** was left out at first, since each version's length changes what M is worth, and a longer look would jolt the sites. The default rule's carry cures that, so it now has both.
A first form carried only the part of the look that was new. A drawn test then found steps that counted 0.98 times, since the old part changes with the length too. These are at a rate of 0.15, with one seed.

| Job | Before, decayed | Now | Before, constant rate | Now |
|---|---|---|---|---|
| `transformer`, 300 steps | 2.172 | 2.125 | 2.070 | 2.052 |
| The stand-in, with 300K values, 16 sites and 1,200 steps | 2.096 | 2.067 | 2.018 | 2.016 |
| `fine-tuning`, 100 steps | 2.721 | 2.571 | 2.495 | 2.402 |
| `window`, 300 steps | 2.280 | 2.243 | 2.147 | 2.140 |
| `curves`, 400 steps | 0.0021 | 0.0012 | 0.00088 | **0.00091** |
| `convnet`, 200 steps | 0.466 | 0.451 | 0.432 | **0.441** |
| `bowl` | 0.00170 | 0.00163 | 0.00161 | **0.00164** |

`window` also gained at rates of 0.05 and 0.3, and with versions of 2 and 24 steps. All those trials have versions of one length.
An independent test of the fix had a site that paused, and each short version then took G back by up to five versions' work. The momentum now follows the usual length, as the default rule's does: `RuleChange.AShortVersion*`.
The same test found that a short last version made the closing pay M out at that version's momentum, which added 52 steps to 207. After a version with a carry, the closing is now just the prediction.

**A run of 0.3.0** at first kept the short look, since its M holds repeated work. Since 0.5.0 it pays M out, as after a change of the rule, and then takes the long look.
Refusing to train was planned, but its cure would have been that very change by hand. Clearing M at once would drop work. An export during those `1 / (1 - mu)` versions still lacks a part of its last steps.

**Tests.** `test_an_export_under_a_users_momentum_holds_its_last_steps`, the test before it, and `RuleChange.AClosingVersionHoldsEachStep*`.
