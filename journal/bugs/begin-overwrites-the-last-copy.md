# `begin` started the run over, and the spares' copies were overwritten

**Found by** an independent test of deployments.

**How it showed.** Every head came back on an empty volume before its spare had taken over. `status` advised `begin`, which exited with 0. Seconds later the spare's version 44 had become version 7 of a new history.
`begin` also succeeded while workers held their stripes, and while spares that had become the heads were down.

**Cause.** The roll call asked only for the heads' own ledgers.

**Fix.** Each machine looks through its stores and copies, and tells its head. A head's answer names its silent machines, and those that have a part of a run. [Either stops a first start](../roll-call.md), and `begin` and `status` name the machine.
Our first plan was to list the payloads as `verify` does, but that reads every byte. The search reads labels, and ends at its first find.

**Tests.** `test_no_run_begins_over_the_copy_of_a_spare_or_a_worker`, `Beginning.FormattedVotersWaitThroughRebootsUntilAMachineIsHeardAndEmpty` and `spec.fails_with_WORD_OF_HEADS`.

**Cost.** `begin` waits for the spares. The copy still doesn't revive the run: it may trail, so its model goes into a new one.

**What is left.** A formatted head doesn't wait for a spare that is down, since a spare that holds the run and one that isn't set up yet are equally silent.
So a keeper no longer replaces a copy of another history. Each copy is marked with its ledger's origin, and one that doesn't match the head's is renamed and logged.
That doesn't cover the store of a spare that had taken a stripe over, which is refused only after `format --again` or a new `init`.
`test_a_spare_that_was_down_during_a_mistaken_format_keeps_its_copies` checks the copies, and is expected to fail for the second history.

**Why no fix is possible while a spare may start late.** Take two runs with the same cluster file and credentials:

1. The run is new. Its heads and workers are formatted on new machines, and its spares aren't set up yet.
2. The run has versions. Its heads and workers are replaced by new machines and formatted, and its spares are down.

Every machine that runs has the same files and gets the same messages in both, for ever. The first must begin, so the second does.

| Tried on paper | Outcome |
|---|---|
| Wait for the spares only after `format --again` | New machines have no mark of a first format, so it misses this case. It also stops a deliberate new start with a spare down, which `test_a_spare_from_before_format_again_is_refused_and_fences_nobody` requires |
| Note in the operator's folder that the run has begun | `format` runs on the hub's machine, with a copy of the file that may be from before |
| Let the spare stop the new history when it returns | Both histories have acknowledged versions by then |

**Since 0.5.0.** `format` is gone. The two runs above now differ in [the operator's permit](../starts.md), which only the first has. The test is `test_no_second_history_begins_while_only_a_spare_that_is_down_has_the_run`.
