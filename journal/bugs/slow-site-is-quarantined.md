# A sound slow site was quarantined

**Found by** the script of [an earlier bug](stop-drops-slow-sites-work.md), which timed out. We suspected its thin links and its restarts, but the trouble began before any restart.

**How it showed.** A site with steps of 3 s, beside two of 0.1 s, was quarantined as noise after five updates, and all its later work was refused.
That site is synthetic, so its steps really are noise, while its neighbours share a pattern. But `bench/client/broken.py slower=30,momentum=0,sites=3` also quarantined a sound transformer, in one run of four.

**Cause.** [The jury](../broken-members.md) took the region's steps for each site's own.

- A slow site's gradients are of weights that its peers left long ago. At 8 and 30 times slower, it had about a half and a fifth of their agreement, and without momentum none. The jury expected all of it.
- Its stints had one step each, so four steps passed for the 28 that the evidence needs, and three could show a wrong sign.
- Its momentum seemed to last for hundreds of steps, which passed for a direction of its own. That saved sound sites under Adam, but it also hid random gradients.

**Fix.** A slow site's stint stays open for four of its own steps, though it is a witness meanwhile. The evidence and the momentum count its own steps.
Under half of its peers' pace, the agreement that is due falls with the root of its pace, as it does with its batch. The peers include the other regions, since a sound region that was 30 times slower agreed by only 0.01.

Only the sites of a round now decide whether a stint has ended. Before, two sites of three that left in the middle of a stint ended all reviews, and so made the third's quarantine last for ever.

**Losses.** These are final losses, for each seed. One site of a region's three is slow.

| The slow site | Before | After |
|---|---|---|
| The stand-in, 30 times slower | 2.285, 2.283, 2.282 | 2.279, 2.283, 2.280 |
| A transformer, 30 times slower, with no momentum | 1.658, 1.654, 1.659 | 1.652, 1.652, 1.656 |
| 3 times slower, and random from step 100 | 2.024, never found | 2.001, found |
| 6 times slower, and random from step 100 | 2.019, never found | 2.018, found at the end |
| 3 times slower, and flipped from the start | 1.995, found in version 3 | 1.978, found in version 6 |
| 3 times slower, and flipped from step 100 | 2.030, 2.055, never found | 2.034, 2.060, never found |

Nobody was quarantined in the first two rows, so they show only that the fix costs nothing.

**Not done.** Leaving slow sites unjudged would have been simpler, but a slow site with a large batch has a large share.
A wrong sign must still show within 20 of the region's steps, since the peers' push against other data builds up at their pace. A slow site's momentum turns later than that.

**Tests.** `Jury.*Slow*` and `Jury.SitesThatLeftInTheMiddleOfAStintDoNotEndTheReviews`.
