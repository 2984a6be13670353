# A run from the first release never compares frozen weights

**Open.** Found by an independent test of the operator's tools.

**How it shows.** After the upgrade, two sites with different frozen weights both train, and both are confirmed.

**Cause.** Fingerprints are only in version 0's layout, and the first release sent none. A run whose first site had all its frozen tensors in `local` is the same.

**Done.** `join` warns that nothing is compared. A new run without `--from`, whose first site loads an export, is checked as usual.

**Considered, not built.** A head could keep its first site's fingerprints. That passes the finder's script, but regions would differ, and each restart would pick anew.
A real fix needs a ledger entry that adds fingerprints to a run, and a way to check the sites that joined before it was chosen.

**Test.** `test_a_run_that_began_without_fingerprints_refuses_other_frozen_weights`, expected to fail.
