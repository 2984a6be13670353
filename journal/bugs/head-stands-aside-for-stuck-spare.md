# A voting head stood aside for a spare that couldn't recover

**Found by** an independent test of [the ranks of rival heads](rivals-take-each-others-sessions.md), which brought it in.

**How it showed.** One replica's disk was full or hung, and another's head then lost its LAN. That head stood aside, its spare couldn't recover, and versions stopped, in 4 of 4 runs.

**Cause.** A spare counted as able to recover if enough replicas said that they vote, or were reached by a relay. One with a stuck disk says so, and answers no recovery. Nothing ended that rank.

**Fix.** A replica counts only if it also says that its disk works. And whatever the cause, a spare whose recovery has had too few replies for 10 s is not able for 12 times `takeover_s`, unless they come.
That covers a disk that fails later, and a relayed replica that doesn't vote.

**Tests.** `test_nor_does_it_count_on_a_replica_whose_disk`, `CandidacyTest.ASpareThatIsNotAnsweredLeavesTheHeadAWhile`, and `spec/ranks.pml`, whose `STUCK_VOTES` and `NO_GIVING_UP` are the old rules.

**Cost.** Where only the second rule helps, versions stop for those 10 s at each try. The region's sites train alone until the spare can recover.
