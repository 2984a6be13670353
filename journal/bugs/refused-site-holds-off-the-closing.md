# A site whose updates were all refused held off the closing version

**Found by** an independent test of the core. One site sent NaN in every update, and the sound site left. A minute later, an export had 0.19 of the last step, and gave no warning.

**Cause.** A region was at rest only if every site that handed something in was in quarantine.

**Fix.** A site whose updates have all been refused for 10 s, or for four of its steps or rounds, no longer counts as training.

**Test.** `UnrulySites.OneWhoseUpdatesAreAllRefusedCountsAsTrainingOnlyForAWhile`.

**Cost.** If all of a run's sites are refused for that long, the run makes a closing version, which clears the momentum.
