# `begin` started the run over, and the spares' copies were overwritten

**Found by** an independent test of deployments.

**How it showed.** Every head came back on an empty volume before its spare had taken over. `status` advised `begin`, which exited with 0. Seconds later the spare's version 44 had become version 7 of a new history.
`begin` also succeeded while workers held their stripes, and while spares that had become the heads were down.

**Cause.** The roll call asked only for the heads' own ledgers.

**Fix.** Each machine looks through its stores and copies, and tells its head. A head's answer names its silent machines, and those that have a part of a run. [Either stops a first start](../roll-call.md), and `begin` and `status` name the machine.
Our first plan was to list the payloads as `verify` does, but that reads every byte. The search reads labels, and ends at its first find.

**Tests.** `test_no_run_begins_over_the_copy_of_a_spare_or_a_worker`, `Beginning.FormattedVotersWaitThroughRebootsUntilASpareIsHeardAndEmpty` and `spec.fails_with_WORD_OF_HEADS`.

**Cost.** A new run waits for its spares. The copy still doesn't revive the run: it may trail, so its model goes into a new one.
