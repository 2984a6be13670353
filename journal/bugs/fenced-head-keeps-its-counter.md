# A fenced head could keep its counter

**Found by** CI, which refused a submission for `test_a_paused_machine_is_fenced_and_its_data_stays[1-0]`. The test had failed
once in 697 runs on another machine.

**How it showed.** The machine had logged that it was a spare, and `counter.hw` was still in its runtime folder. That file tells a
later start that the disk is current, though another machine has been the head since.

**A wrong guess.** An independent reading, which hadn't seen CI's output, found three ways to fail the test, all the test's
fault. It put this line down to a second takeover after a stall of 2 s. CI's output shows that the lines before it had passed.

**Cause.** `Machine::Step` recorded the new claim, which removes the counter, and only then stopped the head. A head that wakes from
a pause has votes to save, and each one writes the counter again. The window is the claim's `fsync`. With that delayed by 0.5 s,
the unchanged test's steps failed 4 times of 6, on CI's line and with no second takeover.

**Fix.** The stripe stops first, and the claim is recorded after that. A crash between the two leaves the old claim, as a crash
before both always did. With the same delay, 6 of 6 passed.

**Test.** `test_a_fenced_head_stops_before_it_notes_that_on_its_disk` makes the claim's write hang. Without the fix the head runs on.

**The test's own faults** were real too, and are mended with every assertion kept:

- With `takeover_s = 2`, a stall of the machine starts a takeover that the test didn't ask for. The two tests that count takeovers use 10.
- `check_disks` looked for a version whose step is pruned 17 to 32 versions later. The site now ends once the export is made.

**Cost.** None in the product. Six tests take 8 to 16 s longer.
