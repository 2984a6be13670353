# A count in a float buffer of one site was set back after an outage

**Found by** two independent tests, of the clients and of the buffers.

**How it showed.** Only one site wrote a buffer of counts, and its hub was killed or paused for 12 s. The export had as few as 174 of 456. After one cut, a table that was only assigned to also lost its writes in the next outage.

**Cause.** A hub that drops stale work may send its next model before that verdict. The merge moved the float back, and the loop counted on from there.
When the repeated write came back in a model, that move looked like another site's, so the buffer counted as shared for good.

**Fix.** No merge moves an unconfirmed value until other sites have been seen to write its buffer. A model that differs shows that only once all updates up to then are applied.

**Tests.** `Weights.ACountGoesOnFromAWriteThatAModelTookBackBeforeItsLossWasKnown` and `Weights.AFloatTakesTheMeansOnceAnAppliedUpdateShowsThatOthersWriteIt`.
`Weights.FloatsThatAreWrittenAfterThoseInDoubtTakeTheRegionsMeans` now shows another writer first. With processes, counts were exact after three cuts, pauses or kills of 10 s each.

**Cost.** In a buffer that it writes whole at every step, a site gets the others' means a version or two later, once after joining. Versions have the means from the start.
