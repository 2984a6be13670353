# A trial for a wrong sign, which refuses nothing

**The problem.** [The last jury](sound-evidence.md) watched for a loss that climbs while the peers oppose the site. A sound site whose data keeps getting harder sends the same, and [lost about 50 steps at a time](bugs/blend-is-taken-for-a-wrong-sign.md).
No pattern in what a site sends by itself can be proof, since data can do anything. But data doesn't know what the hub will do next.

**The trial.** The hub doesn't call a suspect for 8 steps, so the site has its own steps in full. The long update counts as any other, and the next regional model takes most of it off the site's weights.
These losses are from real hubs and `bench/client/broken.py`, with one odd site among three.

| The site | Before | Mean of the long update | Next step | After the merge |
|---|---|---|---|---|
| Flipped | 5.6 | 11.0 | 16.8 | 3.1 |
| Flipped, at a quarter of the rate, with a flat loss | 2.9 | 3.8 | 5.4 | 2.8 |
| Flipped from the first step, on the stand-in, among eight | 4.7 | 7.8 | 9.4 | 4.8 |
| **Blending in Russian** | 5.4 | 4.4 | 3.3 | 5.2 |

Three such rises and falls convict, and a trial without one takes one off the count. Suspicion now costs little, so it is simple: the site holds a course, and is opposed or has twice its peers' loss.
That deleted the rules for climbs, hidden climbs, unopposed rises, the peers' rise and the mirror, and the release of a site whose loss didn't fall.

## Options

| Option | Result |
|---|---|
| Set a suspect's work aside, and apply it later | Not built. It takes a vector for each suspect, and a refusal would come after the model that settles the update |
| Limit a suspect's work | Not built. That loses sound work under another name |
| Hold the update, and judge only the rise | [Tried before](sound-evidence.md#data-that-keeps-drifting). A drift rises too. The fall is the evidence |
| For a lone site, use the falls at versions | They were 1% to 14% of the loss, and a paced WAN spreads a version over its whole period |
| **For a lone site, fold the round into the delta and not into the regional model** | Chosen. The regional model is only a prediction, and later predictions draw the work in. A hub without a leader doesn't do this |
| Do that for every suspect | Among neighbours, the returning work jolted the loss. Three flips in the Llama ended at 1.731, 1.751 and 1.798, and at 1.729 to 1.737 without it |

## What fooled it

`tests/work/sign_trial_test.cc` trains sites on random bowls, with jumps, tugs, spikes, and drifts that grow by up to 5% a step. Each run has about ten trials.

| The rule | Sound runs refused |
|---|---|
| A rise and a fall, over 1.5 times any other fall | About 9%, mostly by single hard batches |
| And four usual updates between trials, as controls | 51 of 6,000 |
| And falls as ratios, since noise grows with the loss | 18 of 6,000 |
| And the long update must rise too, and a trend hides no noise | 0 of 6,000, but it missed 2 of 4 real flips |
| The same, with the two changes below | 2 of 3,000 |

Momentum can carry a sound site uphill, but that slows the site. We first asked for 0.8 of its pace. Real flips keep only 0.55 to 0.9, so the bar is 0.5.
That rule also remembers 32 other falls in place of 128, and holds only the fall against them, not the rise.

## Coasting and swinging

Both runs that it refused have a momentum of 0.95. We printed the size of each update, from the first failed trial to the last.

| The site | The last trial's pace, over the first's | The last usual update before a trial, over the first |
|---|---|---|
| Sound, and coasting on a momentum of 0.95 | 0.25 to 0.32 | 0.85 |
| Sound, in a job that swings | 3.5 to 7 | 0.37 to 0.46 |
| Nine real flips | 0.67 to 2.7 | 0.95 to 1.5 |

So a conviction now needs over 0.6 in both. These seeds were not used in the design:

| | Before | Now |
|---|---|---|
| Sound jobs refused, of 12,000 | 8 | 1 |
| Flips found within 300 steps, of 1,000 | 796, after 91 steps | The same |

We first asked that the site speed up between trials, as real flips mostly do. That also spared most sites with a momentum of 0.99, but found only 254 flips of 400 in place of 330.

**What stays.** The one job swings ever wider, with both sites chasing a fleeing target. And a momentum of 0.98 or 0.99 keeps as much pace as a flip, or gains some under Adam: 16 of about 3,000 such jobs are still refused.
More trials would tell them apart, at twice the time for every flip. A site could also report its momentum, which is untried. The two `SignTrial.KnownBugASite*IsNotRefused` have these cases.

## Both kinds of error

These 21 runs of `bench/client/broken.py` came after the rule was settled. They have a new seed, and other texts, widths, rates and layouts. One run each, on busy cores.

| Sites | Quarantined |
|---|---|
| Sound: Russian, Japanese or random bytes that blend in ever faster; C headers in a whole region; zeros; one page; a momentum of 0.95; 7 times the rate; a slow site | 0 of 9 |
| Flipped: alone in a region (three times, once with versions of 30 steps), a whole region, a pair, with one neighbour, from the first step, 3 times slower, with versions of 2 or 3 steps, and with tiny batches | 10 of 10, and none was released |
| Random from the first step, or corrupt | 2 of 2 |
| The sound peers in all of these | None |

**Cost.** A flip is found after 45 to 110 of the site's steps, where the last jury took about 25. With one flipped site of nine in the Llama, three runs ended at 1.729 to 1.737, against 1.734 if that site left.
A suspect's work is up to 8 steps late. The rest between a sound suspect's trials doubles up to 512 steps, so a flip at such a site may be found that much later, unless its loss doubles.
A flip that raises the site's loss by under a tenth in a trial is never found. Nothing is known for a large model.

## Noise from the first step

`scenarios/broken.toml` missed its noisy site, since the jury wanted to see a change in the site. We had suspected [the fix for blends](bugs/blend-is-taken-for-a-wrong-sign.md), which touches nothing that the rule for noise reads.

If the neighbours' work lowers a site's loss as it does their own, the site's true gradients must agree with that work. So a loss that falls by a quarter in step with theirs, while the updates show no agreement and no course, now stands in for the change.
Data that the model already fits doesn't do that. The scenario passed in one run, with little time to spare.

No data gives such updates, but a loop can. That rule [quarantined a site that adds noise for privacy](bugs/privacy-noise-is-quarantined.md), so noise must now be uneven too.
