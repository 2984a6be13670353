# A site on a nearly full link never caught up

**Found by** an independent test of the clients. It had passed at `98bbdac`.

**How it showed.** A model of 8 MB, steps of 0.25 s, and a link of 2.5 MB/s. The differences of rounds of two steps leave a sixth of
that link free. The site joined, fetched whole models again and again, stayed 8 to 19 versions behind, and had its work refused.

**The first guess** was `ModelFeed`, which had changed twice since then. That was the smaller of two causes.

1. [Rounds of one step](../delay.md#rounds-of-one-step-where-there-is-time) were new. They went by the median site's upload, so the quick
   site doubled the rate of the differences, to 1.7 times the slow link. With `round_steps = 2`, the unchanged release ended 3 versions
   behind in place of 18.
2. A whole model is 7.5 differences, and the hub kept 6. So a rank on a link over 80% full was past the kept differences when its model
   had arrived, and needed another model.

**Fix.** Rounds have one step only while every site answers its call within two steps, and no rank is behind with its models.
The hub sees a model as sent once the kernel has it, so megabytes can wait unseen. The call waits behind them, which is why its time is used.

A rank that the differences outrun gets the model in one portion, and the differences after that copy are kept for it, up to the size of the
model. Any link that can carry the differences brings the model within that many. The counted tries are gone, and the two kinds of
transfer are one, with a number of portions for each rank.

**Options that were turned down.**

| Option | Why not |
|---|---|
| Only keep more differences, and never copy all of P | A link that is slower than the differences could [never join](slow-link-never-joins.md). It needs a model of one round, and the differences that would stand in for that copy grow without bound |
| Always copy all of P | The least code, but every join would cost [4 to 8 bytes a value](../hub-memory.md) |
| Make rounds wait for the slowest link | One bad link would slow the whole region's learning |

**What is left.** The model has to pass through the link's free sixth, so that site needs 21 s at the least until it is level.
Differences also cover the portions that a rank doesn't have yet. Leaving those out would about halve the time.

**Tests.** `SlowJoin.CatchesUpOnANearlyFullLink`, `Rounds.KeepTheirLengthWhileOneSitesLinkIsTooSlowForAModelAStep`.
