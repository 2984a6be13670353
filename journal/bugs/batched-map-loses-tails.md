# A Trainer's stream that was mapped in batches lost the last rows of each file

**Found by** an independent test of the connectors.

**How it showed.** With `drop_last_batch`, or a map that drops the rest of a short batch, 320 of 960 rows were trained in no pass.

**Cause.** The callback reads each file as a stream of its own, so each file has a last, short batch.

**Fix.** The callback leaves such a stream to the Trainer, and warns. It sees `drop_last_batch` in the stream's parts. For any other batched map, it counts the rows of eight files together and apart.

**What that broke.** An independent test of upgrades resumed a job whose packed stream 0.3.0 had handed out. The callback now left it to the Trainer, and 36 of its next 90 files were done already.
Such a set now stays handed out. The site first learned that by opening the set, which left an empty set in the ledger. It now asks with `only_if_known`, which the hub answers by itself:
`test_a_stream_that_is_left_to_the_trainer_makes_no_set`.

**Test.** `shuffled_streams.py`.

**Not built.** To carry each file's last batch into the next file would keep the stream shared. But it needs the state of each map, from a worker's process.
To refuse every batched map would end sharing for nearly all tokenized streams.

**Large files.** The count stopped at 8,192 rows, so a map that packed large files still dropped one more rest for each file, unseen. The callback now gives the map one batch whole, and again in threes.
If that yields fewer rows, it raises an error, and naming the set accepts the loss. `copied_streams.py` tests that. To merge a file's last batch into the one before would drop no more rests than the whole stream does.
But it needs either a count of the file's rows first, or a copy of the library's private batching.

**Cost.** Sites may repeat rows of a stream with `drop_last_batch`. A script that packs as `run_clm` does needs one more argument.
