# Open: a worker that wins its stripe back drops the rounds that the spare made

**Found by** the tracing of [a loss of receipted work](returning-worker-drops-receipts.md).

**How it shows.** A worker returns after `takeover_s`, and before the spare has fetched its stripe. The updates since the takeover end `refused_closed`: 34 for a worker
that was 20 s late. None had a receipt. Without a spare, the sites would have trained alone, and handed that work in at its discount.

**Cause.** A hub makes rounds while a spare fetches, and a change of machines starts it again. It can't seal before it holds a version, and the spare has its stripe of that work.

**Why it stays.** Each way out makes another case worse, so none was built. To make no rounds until the fetch ends leaves the sites alone for minutes after every real failure.
To let the spare keep the stripe throws a current disk away, and never ends if that disk has the only copy.

**Test.** `test_a_machine_that_wins_its_stripe_back_keeps_the_work_of_the_spares_rounds`, which is expected to fail.
