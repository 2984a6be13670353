# With slow disks no leader was elected

**Found by** an independent test that delayed `fsync`.

**How it showed.** With one replica down and another at 1.1 s an fsync, or all three at 0.6 s, there was no version in 60 s.

**Cause.** A candidate's own write and then a follower's had to fit in a fixed 2 s. Each retry took a new ballot, and so the same writes again.

**Fix.** Agreement runs on a clock that counts at most 250 ms of any one wait. A ballot that ends for lack of answers doubles that hub's
limits for the next, up to 8 times, until it has had no ballot for 60 s. Followers' limits stay, so a dead leader is replaced as soon as before.

**Tests.** `SlowDisks.*`, on scripted hubs that now do nothing else while they write.

**Cost.** A leader that has lately lost ballots may take up to 16 s, not 2, to resign when it is cut off. The others don't wait for that. `status` doesn't name a slow journal.
