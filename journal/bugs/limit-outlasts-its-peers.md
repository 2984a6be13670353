# A limit that outlasted its peers cut sound work

**Found by** an independent test of [the fix for pauses](pause-ends-the-limit.md), which caused it.

**How it showed.** A next phase that began 60 steps before the last one's decay ended was cut to 0.0001 for all its length. A sound site stayed limited after its faulty peer was removed.
And a peer that hung in its warm-up got the only working site limited.

**Cause.** Peers that had left upheld any limit. The way out knew only the sizes that the member, or its pausing peer, had seen itself. We had expected that cost only beside a single faulty peer.

**Fix.** The peak is now the run's, and follows work that passes alone. Once the peers have left, a limit stands only on work of over 5 times that peak. It also ends if it came from a single peer that the member was never like.

**Tests.** `SizeLimit.APhaseThatBeginsAtTheEndOfADecayCountsOnceTheLastHasLeft` and the one after it.

**Cost.** A wrong site that outlasts its peers passes once its schedule has brought it under that bar. That [spoiled exports](limited-site-ends-last.md), and is now so only if the site was never far over it.

**Peers that stay joined and idle** still upheld any limit. They now uphold it only on work of over twice that peak. The bar is lower than after they have left, since Adam's first steps set a high peak, and a pause must not free 20 times the rate.
`SizeLimit.APhaseThatBeginsAtTheEndOfADecayCountsThoughTheLastStaysJoined` failed before.

**Its cost.** A site that wrongly has the peak rate at the end of a decay counts while all its peers pause, and is limited again once they work. It sends just what a next phase does, and sound work comes first.
