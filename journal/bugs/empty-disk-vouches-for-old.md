# An empty disk cleared an old one of doubt

**Found by** an independent test of agreement. The design had listed it as beyond r.

**How it showed.** Two of three replicas acknowledged 40 versions, and all lost power. One came back empty and the other with an earlier copy
of its disk. The run went on from the copy with no note, and an exported version's number was given to another entry.

**Cause.** Once every replica had answered, `Quorum::Trusted` set the empty disks against r, so the restarted ones counted in full. The Spin
model allowed only r bad disks of both kinds together.

**Fix.** An empty disk gives no credit. Recovery waits, and `status` asks for `headwater vouch` if that would be enough. The model now allows any
number of empty disks beside r old ones. The round that only records a tenure keeps the credit, since it counts its own disk as empty
and adopts nothing. A first try without that hung 134 of 300 seeds with spares.

**Tests.** `Recovery.AnEmptyDiskBesideAnOldOneWaitsRatherThanForgets`, `test_after_a_power_cut_that_destroys_a_disk_the_survivors_need_a_word` and `spec.fails_with_BLANK_VOUCHES`. Three tests of recovery pinned the old rule, and
now vouch before they expect the same result. The simulator has an operator, who vouches truthfully once a hub has asked for 10 s after the faults end.

**Cost.** A power cut that also destroys one disk of three needs `vouch` at both survivors, and one of two at the other. A wrong `vouch` still loses versions.
