# A sound region with another language was quarantined as noise

**Found by** the control runs for [the missed wrong sign](wrong-sign-is-missed.md).

**How it showed.** `examples/gpt` ran in regions of 3, 1 and 1 sites. One lone site had Russian, Japanese or C headers. In 4 of 5 runs it was quarantined, for about 32 steps at a time.

**Cause.** Against the other regions' whitened work, other data agrees by 0.00 and doesn't swing. So only its course tells it from noise.
The course was a mean over all pairs of recent stints, less what momentum explains. Most pairs are close, where momentum explains nearly all, and they drowned the few distant ones.
The model that the rule was tuned on holds a far stronger course, which hid this.

| While the agreement is near zero | The old figure, with a bar of 0.08 | Cosine of stints at least 20 steps apart |
|---|---|---|
| Other data in the GPT | -0.11 to 0.26 | 0.18 to 0.51 |
| Other data in `bench/client/broken.py` | 0.04 to 0.32 | 0.23 to 0.66 |
| Random gradients | -0.10 to -0.05 | 0.08 to 0.11 |
| Corrupt gradients | -0.03 to 0.02 | 0.12 to 0.17 |
| Random gradients, with a momentum of 0.95 | 0.14 to 0.16 | 0.32 to 0.36 |

**Fix.** Only stints at least 20 steps apart count. The bar is 0.92 to the power of their distance, which is about 0.15, and at least 0.08.

That alone named the random site of `scenarios/broken.toml` 8 to 16 steps later, and never in one run of eight, since the stand-in's sites soon stop agreeing.
In a run's first steps its noise has a course of up to 0.3, but its peers agree by over 0.5. Beside peers that agreed nearly so well, other data held 0.39 or more. So where over 0.45 is due, the bar is 0.12 higher.

Stints that can't be compared counted as a perfect course. That still protects a site, but it no longer releases one. Before, corrupt sites were released about 30 to 60 steps into each quarantine.

**Results.** In five new runs of the GPT nobody was quarantined, where a replay of the old rule struck four. The new rule struck no sound site in replays of 52 runs, of which 41 were made after its lower bar was chosen.
They had other languages, a batch ramp, Muon and SGD beside AdamW, late joiners, regions of two, and sites up to 30 times slower.

**Cost.** Random gradients are found at the same step as before. Corrupt ones lie at the bar, and now take 40 to 180 steps in place of 40 to 60.
Noise under a momentum of 0.95 is missed, as before. The margin from 0.15 to 0.18 is thin, and isn't known for a large model.

**Tests.** `Jury.AWeakDirectionOfItsOwnIsNotNoise` and `Jury.NoiseThatLeavesManyValuesUnmovedIsNotReleased`.
