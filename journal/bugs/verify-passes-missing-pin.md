# `verify` passed a disk that lacked a pinned version

**Found by** an independent test of the project's own suspicions.

**How it showed.** With a pinned version's file deleted, `verify` printed "every check passed", and the pin's export then failed.

**Cause.** It checked the files that it found, and never the ledger's kept versions.

**Fix.** It fails if the disks can't give a stored pin or undo version, or if a kept checkpoint has another digest than the ledger's. It
lists missing periodic versions without failing, since a sound hub that has caught up lacks them for a while.

**Test.** `test_disks_without_a_sound_pin_are_refused_unless_a_replaced_machine_has_it`.
