# `status` blamed the link for an expired credential

**Found by** an independent test of the operator's tools.

**How it showed.** It said to start the hub or check its link, though both were sound.

**Cause.** The answering hub knows only that it doesn't hear the other. The command's own dial had been told the cause, and dropped it.

**Fix.** The note also gives what the command's own dial found.

**Test.** `test_status_names_a_credential_that_has_expired`, in `tests/cli/test_looking.py`.
