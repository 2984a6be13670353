# `credentials` called another run's file valid

**Found by** an independent test of the operator's tools.

**How it showed.** The service's `reload` passed with another run's or another holder's file in the hub's place. The hub ignored it, `status` said
nothing, and the next start failed.

**Cause.** The command took the first file for its judge, and compared nothing with the cluster file, the authority or the file's name.

**Fix.** It checks those three, lists the file as `wrong file`, and fails. `status` names a file that a hub ignores. A hub's machine has no authority,
so there only `status` tells a file of another run with the same name.

**Test.** `test_credentials_fails_on_a_file_that_a_hub_would_refuse`, in `tests/cli/test_revocations.py`.
