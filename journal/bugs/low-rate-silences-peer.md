# A site with too low a rate got its only peer limited for good

**Found by** an independent test of the model in the hubs. Beside a site with a hundredth of the rate, a sound site was cut to 0.02, and the export held 0.013 of its steps.

**Cause.** Of two members the smaller set the size, and a member had no past until it had passed.

**Fix.** Sizes alone can't say which of two is wrong. If both are within their first 32 pieces of work, the larger keeps the lead that it has then, and is measured
by its peer's size times that. The lead can later only fall. It doesn't count while the geometric mean of their steps is over 0.005 of the weights, about a step of Adam in pretraining:
the larger is then the likelier to be wrong. The export now holds 0.54 of the sound site's steps.

Measuring each by its own past, the first idea, would fail at the next warm-up or warm restart, and would admit any rate that is too high from the start.

**Test.** `SizeLimit.OfTwoMembersTheOneWithTooLowARateDoesNotSilenceTheOther`, and the two after it. `OpenDeltaTest.AFarLargerUpdateIsLimitedOutsideTheWhitening` now
has weights of 0.1, beside which its bad update is unlikely.

**Cost.** Of two members that start together with small steps, as in fine-tuning, one with too high a rate is no longer limited. `status` still names a size that stands out.

**A site that joins later** was still limited, even where other regions had its rate. They are now the third member: each version tells a head the size of the other regions' updates, unless the leader limited them.
If a site's only peer is over 5 times below that, both as noise and as steps that agree, the site is measured by the other regions. They only ever acquit, and with any smaller gap nothing changes.
Taking the median of the three was not built, since the other regions' short updates would then give room to a long one with a wrong rate.
The tests are `SizeLimit.Outsiders*` and `test_another_region_vouches_for_a_site_whose_only_neighbours_rate_is_far_too_low`.
The cost is that a burst in such a region passes up to 5 times the other regions' size.

**That fix's own bug,** which an independent test found. A tally has its sites' sizes before any limit. So a delta that held only a limited site's work vouched for the same wrong rate in another region, for good.
A region now vouches only while the ledger has none of its sites as limited, even one that has left. `test_a_limited_site_of_another_region_vouches_for_nobody` shows it.
The other regions' size also expired only with versions. A region that was cut off during a decay so kept the old size, and 211 updates of a wrong site counted. It now expires after 32 rounds.

**What stays.** In a run of only two sites, or among only two regions, a sound member that joins its mistaken peer later is still limited, since it looks just like a mistaken one that joins a sound run:
`SizeLimit.KnownBugASoundLateMemberIsNotLimitedByItsOnlyPeersLowRate` is expected to fail. [The manual](../../docs/concepts.md#what-work-weighs) states this.

No rule that sees only sizes can get both right. In these runs of `window`, a site joins at step 200 with 100 times its peer's rate. Only the first weights differ.

| | Limited | Not limited | The newcomer's loss less its peer's: one text; Python and English, each way |
|---|---|---|---|
| A new model, so the peer's rate is too low | 3.485 | **2.484** | -0.17; -0.33, -0.03 |
| A trained model, so the newcomer's is too high | **2.038** | 2.168 | 0.09; -0.41, 0.41 |

Going by the sites' losses was tried on them. It works with one text, but with two the harmful newcomer can look best of all, and admitting it cost 0.33. The limit stays, because
it is reported and is undone by correcting the rate, while a model that was thrown off is not.

Going by the first site's course was tried too, since steps that are far too small all point the same way. These are from one site alone, with 200 steps at a hundredth of the usual rate, and then 100 at either rate.

| The model | The cosine of steps 28 apart | Its loss at the low rate, and the usual one | The same on English |
|---|---|---|---|
| New | 0.97 | 4.25, 2.60 | |
| Trained | 0.18 | 1.99, 2.04 | |
| Trained, and now on C headers | 0.91 | 4.06, 2.64 | 2.30, 2.91 |

That parts the first two. But a gentle fine-tuning looks just like the mistake, and the high rate destroys what its user meant to keep.

**Ended** in 0.5.0. [The recipe](../recipe.md) replaced the size limit, and the tests above went with it.
