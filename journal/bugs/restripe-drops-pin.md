# `restripe` silently left a pinned version out

**Found by** an independent test of stored data.

**How it showed.** With a flipped bit in a pinned version on two hubs, or just after takeovers on two, `restripe` exited with 0. The version
then stayed "being stored" on one hub, and couldn't be restored.

**Cause.** It skipped any checkpoint that wasn't whole on the current disks, and never looked at the ledger's kept versions. Afterwards no
hub fetched a version that a majority didn't hold.

**Fix.** It takes each part from any named disk that has it sound, replaced machines' too, and checks the weights against the attested
digest. Before it writes anything, it refuses a damaged kept version, and a missing pin or undo version. It names a missing periodic one and
goes on: refusing would block a run in which every hub has lost it. Hubs [fetch by name](pin-is-never-stored.md) afterwards.

**Test.** `test_disks_without_a_sound_pin_are_refused_unless_a_replaced_machine_has_it`.
