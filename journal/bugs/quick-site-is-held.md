# A quick site among slow ones was held as if it ended an outage

**Found by** `headwater-sim --kind sites --spares --seeds 20526`, at commit c7c55d73.

**How it showed.** A region had steps of 3, 3 and 0.15 s. The quick site had one update applied in 78 s, and the slow ones 16 and 17.
We had guessed that the site was a slow one, and [in quarantine](slow-site-is-quarantined.md).

**Cause.** An update of over 45 steps [waits for its peers' long updates](spike-after-outage.md), for up to 16 of the region's typical steps. The quick site made 53 steps in little more than one round.
Its peers had no long work, so it waited the whole time, which was over 320 of its own steps. That work grew old, and was discounted.

**Fix.** An update waits only if it also took 8 rounds. Sites of one pace are held as before, unless uploads make their rounds far longer. No weight has changed.

**Losses.** One region has a quick site and two slow ones, and another has a quick site. There is no fault. The stand-in's slow sites are 45 times slower, with a beat of 40 quick steps.
The transformer is `bench/client/broken.py who=pair,slower=23,sites=1+3,steps=1200,version_steps=30`. Each cell has three seeds.

| | Before | After |
|---|---|---|
| The stand-in's final loss | 2.324, 2.321, 2.301 | 2.274, 2.268, 2.279 |
| What its mixed region's work kept after discounts | 0.63, 0.63, 0.84 | 1.00, 1.00, 0.99 |
| Its freshness, p99 | 66, 66, 34 s | 13, 13, 14 s |
| The transformer's final loss | 1.757, 1.746, 1.756 | 1.729, 1.732, 1.730 |

Our first trials missed the bug, and their losses stayed within 0.02. Rounds of one step halve a quick site's updates. And where quick versions cut rounds short, the wait ended within a round or two.

**Not done.** The hub could work out which peers were away too, and hold an update only for those. A site that alone was away would then be folded up to 16 steps sooner, and with less discount.
That changes the end of every such outage, for little gain.

**Tests.** `Suspects.AQuickSite*`.
