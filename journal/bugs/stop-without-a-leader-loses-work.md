# A stop without a leader lost work, and exited with 0

**Found by** the project's review of its limits, and shown on real hubs by an independent test.

**How it showed.** A hub was cut off for 8 s, and got SIGTERM in the third. It exited with 0 a second before the cut healed, and about 160 updates with receipts were refused.

**Cause.** A stop waited 4 s for a leader, whatever the hub held. It also ended at once, with 0, if the disk stalled or a stripe was lost. A worker never learnt how its hub had ended.

**Fix.** A hub with unjudged work waits for a leader, or for its disk, as long as for any other stop. A stop counts as failed from its beginning, and only an ending without such work makes it a success.
The head tells its workers whether it has any. A stop that SIGINT cuts short exits with 1.

**What failed.** The first form marked the endings that lose work. The simulator found one that it missed within ten seeds: a stopping worker whose head had lost power, and which a new head then dialled.
So the default was turned round.
It also let a removed hub go after 4 s, on the guess that nobody would judge its work. An independent test lost a delta that way, since the others get the file later.
Such a hub now waits too, unless the others refuse it. It still exits with 0 and a warning if it gives up, so that its service doesn't start it again.

**Test.** Three tests of stops in `tests/cli/test_nothing_owed.py`. `headwater-sim --kind life` requires, through all its faults, that a process exits with 0 only if its hub's work was judged.
A test in `test_stopping.py` had required the exit code 0 of a hub that dropped its work.

**Cost.** A hub with work and no majority takes a minute to stop, and not 4 s. That includes the last hubs of a run that is stopped one hub at a time without a drain.

**What is left.** If no leader comes in that time, the work is still lost, and the sites are told. Sites that send updates again [were tried, and spoiled the model](../resending.md).
`test_a_stop_without_a_leader_loses_no_work_of_a_site_that_trains_on` is expected to fail.
