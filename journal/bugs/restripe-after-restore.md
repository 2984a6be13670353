# No hub served again after a restore and a restripe

**Found by** an independent test of stored data.

**How it showed.** With a restore as the newest version, `restripe` exited with 0. Every hub then stayed in recovery, and set the restored
checkpoint aside as damaged.

**Cause.** `restripe` saved the newest version under its manifest's name, but a restore's checkpoint is its source's. And hubs checked that
one against the digests of the old stripes' parts.

**Fix.** A restore whose parts are for another number of stripes is held and fetched by name, and its model is in doubt until it matches the
attested digest. `restripe` writes no second copy. So a hub that was behind the restore catches up too, and nobody has to check that all
hubs are at the last version. Recent versions that aren't kept still don't survive a restripe: their steps' digests in the ledger are of the
old parts.

**Test.** `test_a_run_that_ends_with_a_restore_goes_on_though_one_hub_missed_it`.
