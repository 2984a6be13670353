# A spare that couldn't hear its head stopped a bare majority

**Found by** an independent test of partitions inside a region.

**How it showed.** With one of three regions down, a head and its spare lost each other. There were 0 to 2 versions in 40 s, against about 75.

**Cause.** A hub has one session for each region, and gave it to whichever process called last. The spare couldn't recover without the third replica,
so it never displaced the head, and the two took the session from each other twice a second.

**Fix.** At first, a hub that reached too few replicas for a takeover kept its session with the machine that agreement counted. That left out workers and regions that don't vote,
so [ranks](rivals-take-each-others-sessions.md) have replaced it.

**Not taken.** A spare could scout before it takes stripe 0. But the third replica may fail after that, and scouting doesn't use relays.

**Test.** `test_a_spare_that_cannot_recover_leaves_a_bare_majority_alone_though_it_has_the_sites`.
