# Commands ignored `--timeout-s` while the hubs started

**Found by** an independent test of what the commands report. The project had also seen `status` find no hub once, while 1,000 sites were joining.

**How it showed.** A second before the hubs listened, `status`, `ledger`, `members`, `history` and `export` all failed at once.

**Cause.** Each address was tried twice, so the timeout covered only one that was silent. A hub that sheds handshakes under a herd of sites looks the
same, which is the likely cause of the earlier case. That one never repeated.

**Fix.** They go on asking until the timeout, unless every machine has refused their credential. The cost: with no hub running, they fail after 10 s
and not at once.

**Test.** `test_commands_wait_for_hubs_that_are_starting`, in `tests/cli/test_looking.py`, which also closes their first connections unanswered.
