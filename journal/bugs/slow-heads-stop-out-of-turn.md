# On slow disks, stopping heads handed over out of turn

**Found by** an independent test of [the turns of stopping heads](handovers-at-a-planned-stop.md), which had missed this case.

**How it showed.** Each fsync took 400 to 800 ms, and all heads were stopped. Two votes moved at once, and no spare could recover.

**Cause.** A stopping head took a stall of 5 s for a hung disk. And a head whose disk had been slow for 30 s gave its stripe to a quicker spare, with no turn.

**Fix.** A hung disk now needs 30 s, which alone mended none of 3 runs. A slow head also asks for a turn, and 5 of 5 runs then passed. A slow head's takeover takes about 20 s longer.
[Slower disks](very-slow-heads-give-up-together.md) still found a way out of turn, and [the spare needn't have been quicker](spare-is-as-slow.md).

**Test.** `Placement.ASlowHeadStaysUnlessItHasItsTurnAndItsSpareIsWarmAndQuickerAndCouldRecover`. The whole case takes minutes, and is not in the suite.
