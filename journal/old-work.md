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
