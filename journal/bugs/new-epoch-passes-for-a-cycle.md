# A new epoch of Lightning passed for a loader that begins again

**Found by** an independent test of [the fix for Lightning's two loaders](lightning-miscounts-two-loaders.md), which had caused it. No release had it.

**How it showed.** With workers, an epoch ended on a batch that no step held. The pass was done with 104 samples, and the export lacked 4. With one loader, all later epochs were empty.

**Cause.** Workers ask the sampler as soon as the iterators are made, which is before Lightning resets its fetcher. That looked like a cycle, so the old epoch's batches weren't taken back.

**Fix.** Only a call from within a fetch counts as a cycle.

**Test.** `test_a_new_epoch_with_workers_takes_back_what_the_last_one_dropped`.
