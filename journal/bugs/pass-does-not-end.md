# Three things kept a pass from ending

**Found by** an independent test of P9. None of them breaks it: `headwater data` shows the samples as not done.

- **A sample that always gives NaN.** Its update is refused, so it is handed out again, for ever. One in 2,000 held back its whole batch, and the loop never ended.
  Each try costs an update. The sample is in no version, so `headwater data` can't name it. A fix must tell a bad sample from a bad site, for instance by tries at two sites.
  It must also find the one step among an update's many, or it would bar good samples.
  **Fixed:** the site keeps the refused update's places, and tries half of them at a time. The sample that fails alone goes to a second site, and is then [failed](../trained-samples.md).
  The first form halved at once, so a single NaN at the data's end made short batches, which crashed a job that needs full ones. Now all places are tried once more first, and whole batches next.
  That costs about one refused update for every two halvings. `test_a_sample_that_always_gives_nan_is_named_and_holds_back_no_other` and `FailedSamples.*` check it.
- **An empty file at the end of a stream.** A file is done with a step, and no step follows if the site's last rows had just filled a batch. The loop ends, and `remain` raises.
  **Fixed:** at first the site barred such a file's place, which [lost good files](empty-reads-bar-files.md). The file now fails.
- **A drained hub whose sites still run.** They train the region's whole lease, and that work counts after `resume`, so the hub gives none of it back.
  The other regions wait at the end of the pass. `status` calls their sites hung, since it doesn't know that they wait for data. After `resume` the pass ends.
  **Fixed:** while others train, the leader treats a drained region as silent. Its work becomes recorded repeats after `resume`. `ADrainedHubDoesNotKeepAPassFromEnding` checks it.
