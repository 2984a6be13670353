# `ledger` and `members` answered from a cut-off hub without a word

**Found by** an independent test of the operator's tools.

**How it showed.** `ledger --follow` fell silent for good if its hub was cut off. `members` gave a third of the run's tokens, and `ledger --version`
said that an acknowledged version didn't exist.

**Cause.** They took a hub without a leader if no other answered at once, and never asked whether its ledger was current.

**Fix.** After 3 s without an entry, `--follow` has a majority confirm its hub's ledger, or looks for another hub. "No such version" needs the same.
`members`, and `ledger` at a hub without a leader, still answer, with a warning that it may be behind. Failing was tried first, but a run that has
lost its majority is when an operator most needs to look.

**Test.** `test_a_hub_that_is_cut_off_does_not_pass_for_current`, in `tests/cli/test_looking.py`.
