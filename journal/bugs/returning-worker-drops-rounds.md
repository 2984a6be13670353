# A worker that won its stripe back dropped the rounds that the spare had made

**Found by** the tracing of [a loss of receipted work](returning-worker-drops-receipts.md).

**How it showed.** A worker returned after `takeover_s`, and before the spare had fetched its stripe. The updates since the takeover ended `refused_closed`: 34 for a worker
that was 20 s late. None had a receipt. Without a spare, the sites would have trained alone, and handed that work in at its discount.

**Cause.** A hub makes rounds while a spare fetches, and a change of machines starts it again. It can't seal before it holds a version, and the spare has its stripe of that work.

**Fix.** A new worker keeps its stripe while its hub runs, and copies the returning machine's newest checkpoint and the steps after it over the LAN. So it needs no other region,
even if that disk has the only copy. The returning machine keeps its claim until the hub is whole, and so still wins if the hub starts again first, or the new worker's disk or WAN fails.

**The fix made a hang,** which an independent test found. If all machines were stopped before the copy had ended, the lender left at once, and the others waited 60 s for it.
It now stays until the loan is over (`test_a_machine_that_is_stopped_as_it_returns_first_lends_its_disk_to_the_spare`).

**Not chosen.** To make no rounds until the fetch ends leaves the sites alone for minutes after every real failure.

**Tests.** `test_a_machine_that_returns_to_its_spare_keeps_the_work_of_the_spares_rounds`, `test_a_spare_takes_the_only_copy_of_a_stripe_from_the_machine_that_returns` and `NewWorker.*`.

**Cost.** The hub is whole one copy over the LAN later than with the old disk.

**What is left.** [A *head* that returns](returning-head-drops-rounds.md) before its spare is whole still wins.
