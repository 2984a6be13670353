# `vouch` calls a sound disk "empty, damaged or replaced" (open)

**Found by** an independent test of recovery.

**How it shows.** A head with spares reboots, and the third replica dies while it fetches. `vouch` is refused with those words, in 2 of 2 runs. After a restart of that hub it works, which `status` doesn't say.

**Cause,** by reading. A head that has begun to claim its epoch counts its own disk as blank, and `vouch` reports that as a fact.

No fix was tried, and no test shows it.
