# The crash of a drained hub changed a restored model

**Found by** an independent test of the fix by which a drain closes a restored version. That fix had caused it.

**How it showed.** The operator drained the run, and restored the running mean. After one hub's crash, the export had 1.70 where the restore had 0.74.

**Cause.** A restarted hub goes on with its drain, and took that for a new command.

**Fix.** Only the command asks for a restore to be closed. It costs nothing.

**Test.** `test_the_crash_of_a_drained_hub_closes_no_restored_version`.
