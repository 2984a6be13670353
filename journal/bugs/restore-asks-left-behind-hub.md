# History's commands asked a hub that was left behind

**Found by** an independent test of the operator's tools.

**How it showed.** With a thin region nearest to the operator, `restore` waited out its time with a false reason, `export --version` failed,
and `history` printed "Versions 65 to 7 are recent".

**Cause.** The commands took the first hub that had a leader, however far behind it was.

**Fix.** They prefer one that is within two versions of its ledger, and wait up to `--timeout-s` for it. A hub that is behind says so,
and names `--region`.

**Test.** `test_history_is_asked_of_a_hub_that_is_not_left_behind`.
