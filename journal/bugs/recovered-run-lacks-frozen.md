# After the documented recovery, exports lacked the frozen tensors

**Found by** an independent test of the operator's commands.

**How it showed.** A run lost its majority, and went on from `verify --export`. Every command exited with 0, and the new run's exports had no frozen layer.
With bf16 sites, that file also rounded the hubs' weights by up to 0.0007.

**Cause.** `verify` has no run's folder, so it had no first weights to take them from, and no `--dtype`.

**Fix.** `verify --export` takes `--frozen-from` and `--dtype`, and the procedure uses both. The file is checked against the fingerprints in the ledger. Without it the command
names what it leaves out, and so does each export of the next run. Its help no longer promises the newest acknowledged version, which one hub's disks may lack.

**Test.** `test_the_disks_and_the_first_weights_give_the_whole_model_unrounded`.

**Cost.** None.
