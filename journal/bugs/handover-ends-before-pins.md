# A machine that was stopped for service ended before its spare had the pins

**Found by** an independent test of earlier leads.

**How it showed.** In a run of one voter, a worker handed its stripe to a warm spare, and exited with 0. Five or six of six pinned versions couldn't be exported while it was away.

**Cause.** The process ended with its stint, which ends when the new hub gets its grant. That needs only the newest version. Otherwise it ended after 6 s without a loan.

**Fix.** It stays until the spare says that its hub is [stocked](../nothing-owed.md), and no loan is open. A loan counts as progress for the stop's limit. It exits with 1 if the spare's disk keeps refusing writes.

**What failed.** An independent test stopped the last region of a drained run, its worker first. No hub gets stocked without a leader, so the worker waited a minute and exited with 1.
It now waits only if it reached a majority. The same test found that a stop which never offered its stripe didn't log that the disk is still needed.

**Test.** `test_a_machine_may_be_wiped_as_soon_as_it_has_handed_its_stripe_over`. `headwater-sim --kind life` wipes a machine when it has exited, with fetches of up to 12 s.

The test's first form slowed the spare's `fsync`, and passed without the fix too, since the spare queued all pins in memory. It now slows the reads of the stopping machine.

**Cost.** A stop lasts as long as the pins take to copy.

**What is left.** If the spare disappears, or can't form a hub, the stop is like one without a spare. It exits with 0 after 6 s, and logs that the hub still needs the disk.
Failing there would fail every stop of a whole region in which the spare happens to go last.
