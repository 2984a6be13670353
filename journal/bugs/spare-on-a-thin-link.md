# After a spare takes a replica's stripe 0 on a thin link, the region's work doesn't count for minutes (open)

**Found by** a check of what [another fix](head-serves-older-than-its-rival.md) cost.

**How it shows.** On a link that barely follows the run, no work of the region was applied in the 220 s after a takeover. A head that restarts on the same link has work applied soon.

**Cause.** The spare asks for its grant only once it votes, since a head that loses in agreement could otherwise win in the ledger. It votes only once it has a checkpoint and all later steps, and new versions fill most of its link.

**What failed.** A trial asked for the grant 30 s after the fetch, without the vote. Work counted after about 250 s, and the old head could no longer return in a bare majority.

**Test.** `Pace.KnownBugASpareThatTakesOverAReplicaOnHalfALinkSoonHasWorkApplied` is expected to fail. The test before it is its control.
