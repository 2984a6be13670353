# A loop that left an iteration lost samples, or repeated them

**Found by** an independent test that compared each loop's own record with `headwater data`.

**How it showed.** No fault was needed.

| The loop | Result |
|---|---|
| Epochs of `for n, batch in enumerate(batches): if n == 10: break` | The pass was done, and 36 of its 400 samples were never trained |
| A look at one batch, and then a new `site.batches` | That batch was recorded as trained |
| A new `site.batches` and DataLoader for each short epoch | The old workers' batches never came back, and the loop hung with 64 of 400 left |
| `while batches.remain(): next(loader)`, with workers | 800 samples were 16 different ones, and the ledger had none |
| Epochs of `islice(stream, 20)` | 800 rows were the first 80 of one file |
| A thread that read a stream into a queue | 26 files were done after 10 were trained |

**Cause.** Each `site.batches` looked only after its own batches, and took a batch for a mere look only before the site's first step.
`remain` gave back batches that workers were still going to deliver. A stream kept its open files in the iterator, and had no check for threads.

**Fix.** A new iteration ends all of the site's earlier ones over the same sets, and gives back what they had read ahead. If no step has held several batches,
it gives back the loop's last batch too. `remain` gives nothing back. A stream keeps its open files between iterations, and refuses another thread.

**What was left.** The guess whether a loop accumulates [lost batches too](one-skip-makes-breaks-lose-batches.md), and [is gone](../trained-samples.md).

**Tests.** `tests/python/test_data_loops.py`, `test_a_new_loader_gets_what_the_last_one_had_read_ahead` and `test_asking_whether_batches_remain_leaves_those_of_the_workers`.

**Cost.** Two loaders can't read one set at once in one site. The earlier one raises.
