# A sound site that replayed old data was quarantined as noise

**Found by** an independent test of weighing. Two sites taught C++ to a model that knew English, and a third kept to English. It was refused from step 56 of 200.

**Cause.** Noise was whatever had no agreement and no course. Data that the model already fits has neither.

**Fix.** Noise must also have [no grain, and the site must have lost its grain or its course](../sound-evidence.md#noise). That also ends the thin margin of [the course alone](other-data-is-taken-for-noise.md).

**Test.** `Jury.NoMixOfSoundDataIsRefused`.

**Cost.** Noise from a site's first step is only named, [unless its loss follows its neighbours'](../sign-trials.md#noise-from-the-first-step). `Jury.KnownBugNoiseFromTheFirstStepIsFoundThoughTheLossIsFlat` is expected to fail.
