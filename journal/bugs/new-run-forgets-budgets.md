# A run from a backup got the default budgets

**Found by** an independent test of backups.

**How it showed.** Regions with 50 Mbit/s went on under the same names with 1000. `init` listed the settings that differed, and left the budgets out.

**Cause.** The comparison had only the keys that a hub reads at its start, and none of a region.

**Fix.** A region that keeps its name keeps its budget, unless `--budget-mbit-s` is given. The note also names each region's other `budget_mbit_s`, `replica` and `caps`.
For a new region, it names a value that no old region had.

**Test.** `test_regions_keep_their_budgets_and_every_other_difference_is_named`.

**Cost.** If an old budget is too small for the new run's shape, `init` fails, and asks for `--budget-mbit-s`.
