# With full disks, nothing said why `unpin` freed no room

**Found by** an independent test of the operator's commands, as a lead.

**How it showed.** Three `unpin`s freed no byte, and `status` had no advice. Each hub logged an error for each shard, about 300 in a stop of 90 s.

**Cause.** An unpinned version stays among the `history` that is kept.

**Fix.** `unpin` says so, and `status` says how to make room. A stripe logs a failed write at most every 10 s.

**Test.** `test_unpin_says_when_the_version_still_takes_room`, `DiagnosisTest.SaysHowToMakeRoomOnAFullDisk`, and the log's check in `test_a_hub_is_not_counted_as_a_vote_while_a_workers_disk_refuses_payloads`.

**What stays.** The stop still takes its documented time, and exits with 1. Ending sooner would drop work that is judged if room is made meanwhile.
With three full disks it took 93 s: five tries at one version, and then a minute. `test_a_stop_on_full_disks_ends_soon` is expected to fail, and
`test_a_stop_on_full_disks_loses_no_work_if_room_is_made_meanwhile` shows what the wait is for.

**Cost.** None.

**No fix is possible for that wait.** Those two tests are the same run until room is made, which may be at any moment of the wait. A stop that ends soon passes the first, and in the second loses work that has a receipt.
No disk can take that work, and its sites may have left. SIGINT and `--stop-s` let the operator choose the loss.
