# A new leader let a limited region's delta in whole

**Found by** an independent test of the model in the hubs. After the leader was killed, a delta of 50 times the usual size got a share of 0.5.

**Cause.** A leader knew sizes only from its own cuts.

**Fix.** The ledger records each applied delta's size and steps, and a new leader reads the last 32 versions. A limited delta counts at the size that it was cut to.
Regions that are missing from its first cuts still count as peers.

**Test.** `Weighing.ALimitOutlastsAFailover`.

**Cost.** 10 more bytes in the ledger for each delta. A restarted hub still takes its two sites for new ones.
