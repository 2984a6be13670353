# A Trainer with workers hung on a stream of tensors

**Found by** an independent test of the clients.

**How it showed.** With three columns and a limit of 1,024 open files, the worker logged "Too many open files", and the Trainer waited for ever.

**Cause.** The callback's worker sent 256 rows at a time, uncollated. torch gives each tensor that leaves a worker a shared file of its own.

**Fix.** A chunk goes as pickled bytes. Each tensor goes as its raw values, since a view would take its whole batch along.
The first form pickled a clone. An independent test of it crashed on uint16, which torch can pickle but not load: `test_a_worker_sends_rows_of_any_tensors_as_they_are`.

**Test.** The end of `streaming_trainer.py`.

**Cost.** Each tensor is copied, where it was shared. The time was not measured.

**An empty tensor** from NumPy has a stride of 0, and so showed no bytes either. A later independent test crashed a Trainer with a row's empty list. `flat_of` now mends that stride, and the same test has such a row.
