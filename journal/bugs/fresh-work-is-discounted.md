# After a burst of versions, fresh work was discounted

**Found by** `test_with_no_settings_every_step_is_in_the_model_after_a_clean_stop_of_three_voters`, in one of three full runs of the suite.

**How it showed.** With one site and no fault, the export had 0.833 of the last twelve steps. The first version had taken three seconds, and the next six came within about one.

**Cause, by reading.** `OpenDelta::Age` discounted an update for the age that it was likely to reach, from the lag of earlier deltas. Two deltas of the burst were two and three versions late.
0.833 is the discount for an age of 5, which that work never reached.

**Fix.** The head discounts only for an age that the update is sure to reach. Its delta follows the run's newest version, and each of the region's unjudged deltas needs a version before it.
For a region that is in every cut, that is the exact age. The leader takes off the rest if the update turns out to be older.
The head counts one version too many only while a delta that will be refused awaits its verdict.

**Not built.** Counting only the age that an update has at the hub. The usual deltas in flight would then be left to the leader, who can only discount a whole delta. One slow site would cost its region a sixth of its work or more.

**Cost.** Where a region misses cuts, a slow site's update now more often brings that discount on its whole delta.

**Tests.** `OpenDeltaTest.DeltasThatWereJudgedLateAgeNoLaterWork`, and `NoUpdateIsDiscountedForAnAgeThatItDoesNotReach` with random cuts. The test that found the bug has no exception any more.
