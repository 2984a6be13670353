# A reader took a run from a backup for the old run

**Found by** a test from the manual, which left an evaluator running while the run was made again from a backup.

**How it showed.** With `--credentials-from` and the same addresses, the `Reader` dialled the new run without a word. It got a second digest for version 8.
The loss that it had measured on the old version 8 went into the new ledger, as that of the new version 8. `ledger --follow` and `tensorboard --follow`
had no check either, and would have gone on at their old index.

**Cause.** Only the credential told a reader which run it had reached. A run from a backup may keep the credentials, and numbers its versions from 0.

**Fix.** A head puts its ledger's origin into every answer, and a `HubChannel` puts the first origin that it heard into every question.
A head with another origin acts on none of them, and the reader gets a lasting error. Following the new run would be wrong for a loop that
names its results by version. A hub with an empty ledger has no origin, and gives such a reader only its status.

**What failed.** The first fix read the ledger's first entry before each hold or report. Other calls went unchecked, and a channel could dial again
between the check and the question. Reading that entry before every call would have made exports depend on old entries, which a hub may lack.
The origin is the same digest, but every snapshot of the ledger has it.

**Tests.** `test_readers_of_the_old_run_dont_take_the_new_one_for_it`, `ReaderTest.NoCallReachesAnotherRunAtTheSameAddress` and `ReaderTest.ReadsAndHoldsNeedNoOldEntries`.
