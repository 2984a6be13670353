# `vouch` took a copy that the hub's own machines knew to be old

**Found by** an independent test of the core, as a lead.

**How it showed.** A backup was put in place of a replica's disk, with no reboot, or with its worker still running. `status` offered `vouch`, and the hub took it. The operator's word was false, but the hub could have known.

**Cause.** Only other replicas' epochs counted as proof of age, and a copy from the same epoch has none against it. A stamp that didn't match was only thrown away.

**Fix.** The runtime folder and the workers keep the ledger's length beside the stamp. A disk with a shorter ledger is recorded as outlived, and takes no word until it has recovered.

**Not taken.** To refuse every disk whose stamp doesn't match. A disk that `restripe` wrote is new to the runtime folder, and is not old.

**Tests.** `StoreTest.TheCounterKnowsACopyWithAShorterLedger`, and the second and third test of `tests/cli/test_vouching.py`.

**What is left.** A copy that lacks only a promise or a vote, and any copy after all of the hub's machines have rebooted, still rest on the operator's word.
