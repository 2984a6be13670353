# A `revoke` beside another erased its line, and both said "in force"

**Found by** an independent test of the operator's commands.

**How it showed.** Sites were revoked side by side, as with `xargs -P`. One command exited with 0, but no list had its line, and that site trained on.
It took 1 command in about 1,400 with no fault, and 1 in under 48 beside a slow hub.

**Cause.** The folder's list had two writers, and only one took the lock. The other saved what a hub had told it, on top of the list as it had read it before the
dial. The command whose line was lost then read the file again, and delivered that.

**Fix.** One function writes the list. It takes the lock, reads the file and adds to it. A command now waits for its turn, since a turn no longer spans anything but that write.

**Not taken.** Holding the lock for the whole command is shorter, but a hub that is down would then delay an urgent revocation by 10 s for each command before it.

**Tests.** `test_a_revoke_that_learns_from_a_hub_erases_no_line_that_was_added_meanwhile` and `test_revokes_that_run_side_by_side_all_hold`.

**Cost.** None.
