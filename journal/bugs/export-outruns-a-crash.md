# An export right after a hub's crash didn't wait for the closing version

**Found by** the project's own test, once on a crowded machine.

**How it showed.** The only hub with a site was killed, and `export` at once saved the newest version, which lacked the steps in the momentum.

**Cause.** `export` waited half a second for word that no site trains. The leader may need 1.8 s to miss a hub, and always does if the hub's connections stay open.

**Fix.** While the newest version isn't a closing one, `export` waits 3 s, or until two more versions show that the run goes on.

**Test.** `test_an_export_waits_for_the_closing_though_the_leader_has_yet_to_miss_that_hub`.

**Cost.** An export or a backup of a running job with slow versions begins 2.5 s later.
