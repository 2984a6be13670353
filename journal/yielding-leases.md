# Who gets the last places of a pass

## The problem

Being heard kept a lease. A hub in a crash loop, or a site that reached only its hub's head, held up a pass for good. The cure for failing sites was a false pace of zero while the pass had no free place.
That also starved later passes, and switched itself off as soon as the places had gone back. [The bugs](bugs/supply-stalls.md) have the figures, and [Leases](../docs/internals/leases.md#holders-that-yield) has today's rules.

## Two degrees of doubt

Taking back unused places costs nothing, so it can follow a short, rough test. Taking back used places makes repeats, so it needs a long one, and somebody who waits.
`Deal` now serves sound takers first, and says whether they are running out. Hub and leader both act on that answer.

## What was tried

`Stalls.OneSoundSiteEndsThePassThoughNoFaultHeals` gives one to five sites up to two of 13 faults each, for good, beside one sound site. In half of the runs the leader changes every 7 s. The work alone takes a minute.

| Rule, each on top of the last | Runs that took very long or never ended | Why |
|---|---|---|
| Timers that begin again when a holder is empty | 93 of 2,000 | A broken taker was sound again at once, and its low number got it the last batch |
| A failure lasts until a delivery. The oldest record is served first, and is pardoned if no taker is sound | 41 of 2,000 | A site failed only after 5 minutes, and its region lost the batch after 24 s |
| Sites fail sooner too. A region that is failing just now can be pardoned | 10 of 1,300 | Two crash loops passed the last batch to and fro, and neither held it for 24 s on end |
| Wasted time adds up across gaps, and each failure begins a whole new turn | 2 of 1,300 | Work on later passes excused places that were stuck in the first |
| Only work on the first open pass counts, unless the hub has run long enough to judge its own sites | 4 of 3,000 | All four end, but take over 40 minutes |

The first row counts runs of over 800 s, and the others those of over 1,200 s. The last four each have a hub in a crash loop with both a sound and a broken site. That region keeps earning its share, and loses it again only every five minutes.

Not built:

- **A region's silence from its last applied delta, read from the ledger.** At the end of the data no entries are made, so the ledger's time stands still. Each hub adds up its own ballots instead.
- **Taking a lease back whenever the first open pass doesn't advance.** A loader that is 64 slow batches ahead would lose sound work.
- **Counting a site as silent whenever it is out of the rounds.** A sound site may need minutes to fetch a large model.

## What it costs

- A site that lacks a stripe or a rank for 2 T near the end of a pass may now cause recorded repeats, as a site with no connection always did.
- A fault that only looks like slowness holds the last batches for five minutes, and several such faults can take their turns.
- A region's only site yields after 24 s of refusals, where it stood back after three.
- Nothing in the ledger: `bench-leases --samples 100000000 --versions 4000 --sites 96 --regions 8 --sets 4` still adds 301 bytes to a version, with no repeats and no waits.
