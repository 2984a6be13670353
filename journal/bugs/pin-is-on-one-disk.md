# `pin` said "stored on a majority" of a version that one disk had

**Found by** an independent test of the operator's commands.

**How it showed.** Two replicas' disks were replaced in turn, as the manual says, and had yet to fetch the kept versions. `pin` of one succeeded in 0.2 s. The third disk then failed, and the version was gone.

**Cause.** The command believed the ledger's note that a majority had once stored it. No lost disk takes that note back.

**Fix.** Once the pin is in the ledger, the command asks every replica, and succeeds when a majority has the version. So does a repeated `pin`, before it says "pinned already".

**Not taken.** The leader could withhold the pin until a majority has the version. But hubs fetch an unpinned version last, and it could be thinned out meanwhile.

**Test.** `test_a_pin_is_confirmed_only_once_replaced_disks_have_it_too`.

**Cost.** `pin` must reach a majority of the replicas, not just one hub. A replica that doesn't answer delays it by `--timeout-s`.
