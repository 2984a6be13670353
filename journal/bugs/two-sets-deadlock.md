# Two sites that each read two sets wait for each other (open for streams)

**Found by** an independent test of the clients.

**How it showed.** Each held the last batch of one set, and waited in the other set's iterator. The wait isn't endless: a hub takes such a batch back after five minutes.
In one region and in two, both loops went on after 304 s. Both passes were done, and the ledger listed the batches that were trained twice.

Streams need no other order for it. In `zip(web, code)` each site has open files of both, so one can wait for `web` while another waits for `code`. That takes two sets that end at about the same time.

**Cause.** An iterator waits if its own batches are all trained.

**Tried.** The iterator ended without a wait while the loop had a batch of any set. An independent test then showed that `zip(replay, batches)` ended, and left with success, while another site held samples and crashed.
That is worse than the wait, so it was undone. Only hubs could see that both sites wait.

Giving the other set's batch back at each wait would end this sooner. But a loop with a replay would then repeat a batch, or whole files, with nobody waiting for them. That wasn't tried.

**Test.** `test_sites_that_hold_the_last_batches_of_two_sets_do_not_both_wait` is expected to fail.

**Fixed in 0.5.0, but for streams.** After 5 s of waiting, a site gives its other sets' batches back. [Their tickets stay good](../tickets.md), so that repeats a batch only if another site takes it.
An open file would be repeated in any case, so streams keep theirs, and the test's case with streams is expected to fail.
