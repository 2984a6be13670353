# A returning head passed for the holder while it only listened

**Found by** a run of new seeds in the simulator: `--kind life --seeds 811242`, one of 2,000.

**How it showed.** A spare that was taking over began a shift while its own view named the old head as the holder of stripe 0. The old head had just started, and was paused before it heard the spare. No harm followed in that seed.

**Cause.** The spare [keeps its stripe](returning-head-drops-rounds.md) against a head that only listens, but still counted that head's better claim. The deal of copies and the machine's status go by that view.

**Fix.** The spare forgets such a claim, as the head itself withholds it once it has heard the spare. It cost nothing.

**Test.** `ReturningHead.IsNotTheHolderBeforeItHasHeardItsSpare`.
