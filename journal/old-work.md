# One rule for old work

**The problem.** There were three rules. An update that spanned several rounds was never too old, so a hung site's step entered 76
versions late at full weight. Any other update or delta was refused past S, so a healthy region with 10 s steps kept 0.36 of its work.
And the leader divided a late delta's weight by its lateness and then normalized the shares, which gave most of that back.

**The rule** is a discount of `(S + 1) / (age + 1)`. A delta from a cut holds `age` versions of work, so this bounds what it can do by what
S + 1 fresh ones could. The discount within S is gone, since it took say from any region that missed a cut.

| Where to refuse | |
|---|---|
| Past 4 S + 3, a quarter of the weight | Our first choice. On a thin LAN an update is three or four rounds old when it is folded, so rounds of five versions would lose everything (calculated). And in the study of long cuts, work from 38 versions back still helped |
| Never | That study's preference. But work at a token weight only flatters the goodput, and a site that has hung for a minute is better off starting from the regional model |
| **Past 8 S + 7, an eighth** | |

**Two tiers.** Only the leader knows a delta's final age, and it can only discount the whole delta. Left at that, one slow site would
discount its whole region. So the head discounts an update that would make the delta too old, for the age that it expects from the
last delta's. A fixed expectation of two versions would have discounted healthy sites on fast links, where deltas are judged sooner and sites lag more.
The last delta's lag [misled too](bugs/fresh-work-is-discounted.md), so the head now counts only versions that are sure to come.

**A slow region's own delay.** With rounds of two 10 s steps, a site merged a model that was a round old, and then trained on it for a round:
about 15 versions of 3 s (calculated). So a round that two versions have passed is cut short. That needed no new mechanism, since a
slow region then behaves like a slow site among fast ones.

## Results

| | Before | Now |
|---|---|---|
| Three sites with 10 s steps, four regions with 0.4 s, a version every 3.1 s: the slow region's goodput | 0.36 | 0.977 |
| Its mean discount | | 0.83 |
| A step that hung for 60 s | Applied in full | Refused |

Does the kept work help? The stand-in with 300K values, for 120 s, with a version every 0.75 s. Two regions have one site with 0.1 s steps.
The slow region adds 16 sites with 2.5 s steps, and a quarter of the tokens. Its mean discount was 0.83 and 0.87.

| Validation loss | Seed 1 | Seed 2 |
|---|---|---|
| Without the slow region | 2.218 | 2.208 |
| With it | 2.207 | 2.214 |

So it does no harm, and no gain shows beyond the noise. We had hoped for one. Late work isn't whitened, which is our guess at why it adds so little.
A thin LAN was not measured, because the lab gives all regions the same one.

**A side effect.** The simulator's faults last under 40 s, and stopped producing any refused delta. A mutant that credited refused tokens
went unnoticed, which is how we saw it. Every tenth seed now has a cut of 60 s.

## The exact age

A head folds an update before it knows which version will hold it. Steps that were 7 versions old got 0.83, where the rule gives 0.63. One vector can't give
each update its own final factor. So the delta's header lists the ages that the head assumed, and the leader scales the delta until no update has more than its due.
The update that sets that factor has exactly its due. The lab's check had allowed twice the rule, and now allows the rule.

Chaos seed 69 then showed another way round the discount. What the codec left of a delta with a discount of 0.24 went out with the next, at 3.4 times the
weight. The rest is now discounted when the delta is sealed. That may discount it twice, and the check of marks allows for that under the entropy codec.
It first allowed that for the whole delta, and could then not tell a dropped one. It now allows it only for the share that the codec may hold back.

## A thin LAN

`bench/run uneven thin-lan`, one run each on a loaded machine, with a version every 3 s.

| | A round | Keeps | Mean discount |
|---|---|---|---|
| Three sites, at first | 7.4 s | 0.97 | 0.50 |
| One site | 8.1 s; 12.3 s | 0.67; 0.43 | 0.29; 0.16 |
| The same, after the change below | 13.7 s; 16.4 s | 0.83; 0.81 | 0.27; 0.24 |

Each version made the hub publish a round, with work or without. Those outran the LAN, so the site was five models behind, and joining sites never finished.
A round without work now waits until no model is on its way.

**The gaps were the lab's.** All four runs of one site, on 1.1 and 1.7 Mbit/s, had a gap between models of 29 s or more, which the check of P6 reports. We guessed
at the hub's timeout for transfers, but none had been ended. `ss` showed a second bulk connection on the hub's link: the lab's observer read one whole model after another, and
each needs 38 to 58 s of that LAN. The lab now takes snapshots only on the fastest LANs. So it no longer compares the bytes of a thin region's versions with their digests.

| Without the observer's snapshots, one run each | A round | Longest gap | Keeps | Mean discount |
|---|---|---|---|---|
| 1.7 Mbit/s | 10.5 s | 15.1 s | 0.96 | 0.36 |
| 1.1 Mbit/s | 12.1 s | 22.1 s | **0.77** | 0.29 |
| 1.7 Mbit/s, with CUBIC on the LAN in place of the machine's BBR | 8.6 s | 11.8 s | 0.94 | 0.41 |
| 1.1 Mbit/s, with CUBIC | 12.1 s | 14.1 s | 0.92 | 0.31 |

No promise was broken. **The target of 0.9 is still missed at 1.1 Mbit/s.** There the first model took so long that the second update was refused as too old, which cost about 0.12.
Every later update that was judged was applied, and the last 30 s of work were on their way when the run ended.

An update and a model cross on one connection, and BBR then starves one direction at times. With plain sockets, 6 s of bytes each way took up to 9.7 s under BBR and 8.1 s under CUBIC.
We left the choice to the machine: single runs show only shorter worst gaps, and CUBIC gained nothing on [a faster LAN](thin-lan.md).

A site that joined beside two that fill a LAN of 5 Mbit/s had never caught up. Without the snapshots it joined after 79 s, where its whole model alone needs 13 s (one run).

Still wrong: a reader gets as much of a hub's link as a site does, so a real one that reads without a pause would slow a thin LAN in the same way. A joining site has no priority either.
And a site takes its hub for silent if one chunk needs longer than T.
