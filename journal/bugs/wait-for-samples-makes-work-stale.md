# A site that waited for samples trains on from old weights (open)

**Found by** an independent record of sites' requests.

**How it showed.** A site waited at the end of a set, while a peer paused with a batch and the run went on with other data. Its next update was refused: it was trained from version 5, and the run was at 125.
After shorter waits, updates kept 0.19 to 0.5 of their work, and their samples counted as done.

**Cause.** `_idle` steps only to seal or reset, and never merges.

**Left to do.** Merge when the wait ends, before the batch goes to the loop. No fix has been tried.

**Test.** `test_a_site_that_has_waited_for_samples_goes_on_from_the_runs_model` is expected to fail.
