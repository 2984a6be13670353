# A hub whitened by its own file, against the ledger's rule

**Found by** an independent test of the operator's tools. One of three hubs lacked `outer_rate`. The ledger said plain averaging, and the export was 0.55 of its size away from that.

**Cause.** Each hub and stripe decides from its own file whether to whiten.

**Fix.** Hubs, and the machines of one hub, refuse each other if only one has a rule of its own, and `status` names the keys. The values may still differ, since only the leader's count.

**Test.** `MeshTest.RefusesAConflictingClusterFile`.

**Cost.** Going between the default rule and one's own needs all hubs stopped.
