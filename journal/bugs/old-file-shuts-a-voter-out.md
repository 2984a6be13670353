# A hub with an old cluster file shut a new voter out

**Found by** an independent test of changing the voters.

**How it showed.** A dead voter was replaced as the manual says, and its hub then returned with the file that it had. With one other voter down, no version came in 30 s.

**Cause.** The leader counted only the regions that every hub it heard had in its file. That rule is from when added regions never voted.

**Fix.** Once a region votes or has had a grant, a hub that lacks it is the one that is left out, and says so. The old rule stays for a region that is only being added.

**A wrong guess.** To leave such a hub out always would stop versions where it votes and the majority needs it. So the leader takes the most regions that a majority of the voters knows.
Our first count included voters beyond those regions, and the property test failed at its 385th case.

**Tests.** `StaleFiles.*`, one of them over 20,000 drawn sets of files.

**Cost.** The returning hub's work doesn't count until it has the new file.

**What failed.** An independent test found that `backup` and `export` waited for ever at such a hub, which hears of no closing. They now fail, and name the file (`test_a_backup_at_a_hub_that_lacks_a_region_fails_and_says_why`).

## If that hub is elected

An independent test restarted the leader, and the hub with the old file won. None of the newer region's tokens were applied in 110 versions.

Such a hub now lets the other voters campaign first. That isn't enough, since it has done its waiting when the others return from a restart. So if it leads, it hands over after 10 s
to a voter with a longer file, by the rule for a leader that reaches fewer regions. That rule would have handed the lead back whenever the newer region was dead, so it now passes over hubs with shorter files.
Only the timing of elections changes, which the models leave open.

**Tests.** `StaleFiles.AHubThatLacksAVoterLeavesTheLeadToOthers` and `test_a_leader_whose_file_lacks_a_region_gives_way`.
