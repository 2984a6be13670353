# A new leader limited a region that the old one counted in full

**Found by** an independent test of weighing. Two regions had dropped to a fiftieth of the rate. About 20 s after the leader restarted, the third was limited to 0.02.

**Cause.** A new leader guessed each past from 32 versions' sizes. It couldn't tell that a past had been proven, and doubted it.

**Fix.** Each judgement has [its region's whole record](../lasting-verdicts.md), and the guess is gone.

**Tests.** `Weighing.ANewLeaderKnowsThatARegionsPastWasProven` and `SizeLimit.ANewWeigherGivesTheSameLimitsWheneverItTakesOver`.

**Cost.** About 26 bytes for each delta. Ledgers of earlier releases have no records, so regions count as new once after the upgrade.
