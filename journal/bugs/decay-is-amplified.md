# Reported weight decay acted 4 to 5 times

**Found by** an independent test of the model in the hubs. Six AdamW sites trained a matrix in which some columns get no gradient. Those decayed 5.3 times as fast as they should, and drifted at random.

**Cause.** The hub took this round's reported decay out of the values that an update moved. But a step's decay is below the 5-bit codec's step, so a site sent it in lumps,
about one in 25 rounds. The rest of each lump was whitened and got the outer gain.

**Fix.** The site takes its decay back out of its weights before it codes them (`client/site/decay.h`), on the host and on a device. The hub decays all of each tensor by
what the round's sites reported, over the gain. The panel rule no longer knows of decay. The same script now gives 0.82 times: G trails the sites, as it does for all work.

A site gives back at most 1/16 between two merges, so its weights don't jump after an outage. The rest of such a long decay counts as work.

**Tests.** `tests/python/test_decay.py`, `tests/python/pytorch/test_weight_decay.py`, and `Weights.ReportedDecayIsInNoUpdateHoweverSealsAndMergesAlternate`.

**Cost.** One more multiply-add in merges and in some seals. Runs with their own `outer_rate`, and limited or discounted updates, now get the decay once too.
[What it did to training](../arithmetic-of-format-3.md).
