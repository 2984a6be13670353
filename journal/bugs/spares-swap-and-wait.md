# Open: two heads swap, a paused worker holds up votes, and a slow disk stays

**Found by** the tests of spares and vouching.

**How it shows.** Two machines that can't hear each other swap stripe 0, five times in two hours. A paused worker holds up its head's votes until its link
ends. A disk that is slow, but never hangs for 12 times `takeover_s`, is not replaced.

**Why it stays.** A machine can't tell a cut from a death, so it must try again, and already waits 12 times longer each time. Not waiting for a worker is
`NO_WAIT` in `vouch.pml`, which fails. Judging a disk slow needs a measure of what is normal, and none was tried. A slow disk [no longer stops elections](slow-disk-elects-no-leader.md).

**Tests.** `Placement.KnownBugHeadsThatCannotHearEachOtherSettleForGood` and `Placement.KnownBugASpareReplacesADiskWhoseEveryCallTakesHalfAMinute`.
