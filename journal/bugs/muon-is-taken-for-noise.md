# Under Muon with a low momentum, a site with other data was quarantined as noise

**Found by** a check of the suspicion that [the margins for other data](other-data-is-taken-for-noise.md) might not hold in a larger model.

**Width is no danger, as far as we could go.** One model trained alone, and turned to other data. Its course is often under the bar, so only [its grain](../sound-evidence.md#noise) tells it from noise, which has under 1.2.

| Model and data | Grain | Course, less the bar |
|---|---|---|
| Russian, at widths of 512 and 1,024 | 1.5 to 2.3 | -0.11 to 0.08 |
| C headers, at 256 and six times the batch | 1.5 to 2.0 | -0.06 to 0.05 |
| One page learnt by heart, at 512 | 1.25 to 1.7 | -0.12 to 0.06 |
| The published GPT-2 of 124M values, on Russian | 4.2 to 6.1 | 0.13 to 0.17 |
| **Japanese under Muon,** at 384 | 1.0 to 1.2 | 0.13 to 0.24 |

**How it showed.** Muon whitens its steps, so only its default momentum of 0.95 gave that site a course. On real hubs with a momentum of 0.8, a region's only site with Japanese was quarantined for good in two of three runs.

**Cause.** A site that never had grain could still be found, if it had lost its course within 84 steps. Under Muon a sound course fades that fast. And one moment of grain counted for ever.

**Fix.** That way to a quarantine is gone. A site must have had a grain of over 1.5 on average, in the stints that can't have been noise. Muon had 1.1 to 1.25, and AdamW 1.8 to 2.6.

The stand-in's noise from the first step had been found that way too, and the free ride alone came too late for it. A ride now counts from the start of the stints that show it, and needs no look at the course.
In return it must be over within 24 stints, and the neighbours' loss must fall by a quarter too.

**Cost.** Noise is no longer found under Muon, or with white inputs, unless the site's loss falls with its neighbours'.

**`scenarios/broken.toml` is unsteady, and was so before.** It missed its random site in 1 of 8 runs, and in 1 of 6 with the earlier rule for noise. The other runs named it after 7 to 10 versions, where 10 are allowed.
Its peers agree steadily for only a few steps after the site's grain has gone, and then by hardly enough. Going by their lowest agreement in place of a steady one also failed 1 of 6 runs, so we took that out.

**Tests.** `Jury.ASiteThatHasLittleGrainIsNotRefused*` and the one after it. `Jury.KnownBugNoiseIsFoundAtASiteThatNeverHadGrain` and `Jury.KnownBugNoiseIsFoundThoughThePeersAgreeByLittle` are expected to fail.
