# A spare that couldn't hear its head stopped a bare majority

**Found by** an independent test of partitions inside a region.

**How it showed.** With one of three regions down, a head and its spare lost each other. There were 0 to 2 versions in 40 s, against about 75.

**Cause.** A hub has one session for each region, and gave it to whichever process called last. The spare couldn't recover without the third replica,
so it never displaced the head, and the two took the session from each other twice a second.

**Fix.** The head tells its mesh which machine agreement counts as each replica. While that machine's session is live, and this hub reaches too few other
replicas for a takeover, no other machine of that region gets it.

**Not taken.** A spare could scout before it takes stripe 0. But the third replica may fail after that, and scouting doesn't use relays.

**Test.** `MeshTest.ASpareThatCannotTakeOverLeavesTheHeadItsSession`.

**Cost.** The spare keeps dialling, within the budget for handshakes. Workers got the rule [later](split-hub-stops-versions.md).
