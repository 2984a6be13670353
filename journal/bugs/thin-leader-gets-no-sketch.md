# A thin region that led lost all its work, and versions got no digests

**Found by** an independent test of the core.

**How it showed.** With budgets of 0.5, 4 and 4 Mbit/s, the thin hub won the first election. All of its work was refused as stale, and no
kept version had a digest.

**Cause.** The leader recorded only the digests of versions that it had applied itself, and a sketch goes by a recorded digest.

**Fix.** A leader that is far behind records the digests that a majority of replicas reported. We didn't have it hand over: no cut is made
meanwhile, so a successor that can't win would stop the run.

**Test.** `Pace.ALeaderOnAFifthOfALinkKeepsItsWorkAndVersionsGetTheirDigests`.

**Cost.** Under such a leader, a version gets no digest if the replicas pass it between two reports.
