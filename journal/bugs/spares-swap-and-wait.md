# Two heads kept swapping, and a slow disk was never replaced

**Found by** the tests of spares and vouching.

**How it showed.** Two machines that couldn't hear each other swapped stripe 0 five times in two hours, and each swap dropped unjudged work. A disk whose
every call took 30 s stayed for good.

**Causes.** The loser couldn't tell a cut from a death, so it tried again, after 12 times longer each time. And only one trouble of 12 times `takeover_s` counted against a disk.

**Fix.** The other regions can tell. A hub's hello says whether it has a session with a head of the caller's region whose incarnation had work judged in the last ten minutes. The loser
asks before each new try, and stays a spare while one says so. A winner that no site reaches is still replaced, and one that dies is replaced within 12 times `takeover_s`, where that took up to a day.

A disk's calls now add up: time past a call's first `takeover_s` counts for it, all other time against, and at 144 times `takeover_s` the machine gives its stripe to a spare. That takes 18 minutes for
calls of 30 s. The limit is high since a spare often has the same kind of disk.

**Tests.** `Placement.HeadsThatCannotHearEachOtherSettleForGood`, `Placement.OfHeadsThatCannotHearEachOtherTheOneWithTheSitesStays`, `test_a_head_that_only_other_regions_reach_yields_to_the_spare_that_has_the_sites` and
`Placement.ASpareReplacesADiskWhoseEveryCallTakesHalfAMinute`. The first has gained the other regions' answer, which its model of a region lacked.

**What stays.** The first takeover still happened, until [ranks](rivals-take-each-others-sessions.md) ended it. They have also replaced the ten minutes. A paused worker holds up its head's votes until its link ends, after at most 5 s. Not waiting is
`NO_WAIT` in `vouch.pml`, which fails.
