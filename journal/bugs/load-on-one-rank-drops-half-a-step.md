# A step that was dropped for one rank's load still counted on the others

**Found by** an independent test of the clients. One of two stages loaded a checkpoint. The site gave the batch back, and the export had its 8 samples twice in the other stage.

**Cause.** On a CPU, an optimizer wrote straight into the library's copy unless its own rank had seen a load. The ranks voted afterwards, and the other rank had nothing older to go back to.

**Fix.** The library always [has a copy of its own](../what-is-work.md#taking-the-loans-out), which is written only after the vote.

**The same mistake elsewhere.** Each rank also decided alone whether a step had tokens. A rank with `tokens_per_step = 0` now takes the others' count from the vote.

**Test.** `test_the_same_holds_for_each_stage_of_a_pipeline` draws loads, skips, edits, stops and zero counts.

**Cost.** On a CPU, a copy of the rank's parameters, and a pass over them in each step.
