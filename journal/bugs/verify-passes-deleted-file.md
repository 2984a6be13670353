# `verify` passed a disk from which a whole file was deleted

**Found by** an independent test of the operator's tools.

**How it showed.** With `claim.hw` or `revoked` deleted, `verify` printed "every check passed". That test also saw it once each for `regions`, a worker's `acceptor.hw`,
a step and a checkpoint. It caught every flipped or cut file.

**Cause.** A sound disk may have neither file: only a region with spares has claims, and only a run with revocations a list. `verify` checked those that it found.

**Fix.** `claim.hw`, `revoked` and `regions` each leave an empty file in `expected/`. One that is then missing counts as damaged, for `verify`, `restripe` and `serve` alike.
So a hub that has lost both copies of its revocations admits no site until it has them again.

**Tests.** `test_verify_names_a_file_that_was_deleted` and `test_a_hub_that_has_lost_both_lists_admits_nobody_until_it_has_one`.

**Cost.** A disk of an earlier release gets these marks when it is next served. A worker's `acceptor.hw` holds no vote, and a hub that catches up lacks payloads too, so those
still pass. `verify` says which version and which [kept ones](verify-passes-missing-pin.md) it can't rebuild.
