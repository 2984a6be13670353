# After a spare takes a replica's stripe 0 on a thin link, the region's work didn't count for minutes

**Found by** a check of what [another fix](head-serves-older-than-its-rival.md) cost.

**How it shows.** On a link that barely follows the run, no work of the region was applied in the 220 s after a takeover. A head that restarts on the same link has work applied soon.

**Cause.** The spare asks for its grant only once it votes, since a head that loses in agreement could otherwise win in the ledger. It votes only once it has a checkpoint and all later steps, and new versions fill most of its link.

**What failed.** A trial asked for the grant 30 s after the fetch, without the vote. Work counted after about 250 s, and the old head could no longer return in a bare majority.

**Fix.** A spare starts from [a copy](../warm-spares.md), so it has no checkpoint to fetch. A region that loses its head and the copy at once is as slow as before.

**Test.** `Pace.ASpareThatTakesOverAReplicaOnHalfALinkSoonHasWorkApplied`. With no copy, `Pace.KnownBugASpareWithNoCopyOnHalfALinkSoonHasWorkApplied` is expected to fail.
