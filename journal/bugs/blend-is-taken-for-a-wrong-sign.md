# A sound site that blended in new data was quarantined

**Found by** an independent test of [the new jury](../sound-evidence.md), which brought this bug. Three sites tuned a model that knew English, and one raised the share of Cyrillic in its batches over 40 or 95 steps.
In 5 of 5 runs it was refused for a wrong sign, and about 60 of its 150 steps were lost.

**Cause.** The jury took any smooth climb of the loss for a fault, if the site was opposed at its end. We had assumed that a loss falls once the model learns the new data. At a low rate, the share grows faster than that.

We recorded the stints on real hubs, one run each. The order of events tells the two apart.

| The odd site | Its loss before | When its agreement turned negative | At its quarantine |
|---|---|---|---|
| Flipped, one of nine, in a Llama | 2.3 | 2.3 | 12.6 |
| Flipped, alone in its region | 1.8 | 1.8 | 11.5 |
| Blends over 40 steps, at a rate of 1e-4 | 1.7 | 12.7 | 14.7 |
| Blends over 95 steps, at 4e-4 | 1.7 | 4.3 | 5.9 |

**The first fix.** A climb counts only from the last loss after which nobody opposed the site. That adds no threshold. All steps then counted in 5 of 5 even blends, and a lone flipped site was found after 24 steps.
With one faulty site of nine in the Llama, a flip still ends at 1.734, against 1.728 if that site left.

**What failed.** We first forgave the unopposed stint's own loss too. A flipped site's momentum takes a stint to turn, so the lone flip of a unit test was no longer found in time.
Neither size nor course helps: both kinds of site send 2 to 3 times their peers' size, and hold their direction.

**Test.** `Jury.ASiteThatBlendsInHarderDataIsNotRefused` fails in all 12 seeds without the fix.

**Cost.** A flipped site whose agreement stays near zero may be found later, or never, since each unopposed stint forgives its rise so far.

**It was not enough.** A climb is no proof of a fault. With a share that grew as the square of 95 steps, at 2e-4, the site was still quarantined, after 146 steps.
A site whose data keeps getting harder while its peers undo its work sends the same updates and losses as a flipped one.

**The fix.** A hub now [puts a suspect on trial](../sign-trials.md), and a climb alone convicts nobody. None of four blends that speed up was refused. That page has the cost, and the rare case that stays.
`Jury.DataThatKeepsDriftingAwayIsNoFault` failed before. `SignTrial.NoJumpDriftOrTugOfSoundDataIsRefused` is the property.
