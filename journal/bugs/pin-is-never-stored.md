# A version that only a minority could rebuild was never stored

**Found by** three independent tests: of agreement, of stored data and of the running cluster.

**How it showed.** After other hubs had got new disks or caught up from a checkpoint, `pin` of a version that one hub listed as recent
waited for 600 s and failed. It showed in 5 of 22 chaos records.

**Cause.** Hubs fetched a kept version only by the ledger's digest, which the ledger gets only once a majority holds it.

**Fix.** A hub that can't rebuild a kept version fetches it by name, as it does for a repair. The price is that such a copy is no
independent evidence: if the only hub that could make it computed it wrongly, the others copy that. So a restore now checks the weights
against the attested digest first, as an export does, and refuses a wrong copy. Neither can check the momentum.

**Test.** `Wishes.AVersionThatOnlyOneHubCanRebuildIsPinnedAndRestored` and `Wishes.AWrongCheckpointThatTheOthersHaveCopiedIsNotRestored`.
