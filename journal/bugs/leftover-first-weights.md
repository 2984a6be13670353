# A new run silently started from an earlier run's weights

**Found by** an independent test of the operator's commands.

**How it showed.** Machines that were cleared by the manual kept `first-weights.safetensors`. A new run without `--from` had 7.00 where its first site gave 1.00.

**Cause.** `serve` took any file of that name, and checked it only if the cluster file had `first_weights`. `export` took a leftover `model-files/` likewise.

**Fix.** Both are used only if the cluster file names first weights. Otherwise `format` refuses the file, and `serve` leaves it alone and says so.

**Not taken.** Refusing in `serve` too would stop a hub with a new disk in a run from the first release, whose cluster files have no such key.

**Test.** `test_first_weights_that_the_cluster_file_does_not_name_start_no_run`.

**Cost.** A run that the first release prepared with `--from` must have its version 0 before the upgrade, or be prepared again.
