# `verify` passes a disk from which a whole file was deleted (open)

**Found by** an independent test of the operator's tools.

**How it showed.** With `claim.hw` or `revoked` deleted, `verify` prints "every check passed". That test also saw it once each for `regions`, a worker's `acceptor.hw`,
a step and a checkpoint. It caught every flipped or cut file.

**Cause.** A sound disk may have neither file: only a region with spares has claims, and only a run with revocations a list. `verify` checks those that it finds.

**Fix.** None was tried. A hub has a second copy of the list, outside the disk. A missing [pinned version](verify-passes-missing-pin.md) is reported.

**Test.** `test_verify_names_a_file_that_was_deleted`, which is expected to fail.
