# A head that wins stripe 0 back drops the rounds that its spare has made (open)

**Found by** the fix of [the same for a worker](returning-worker-drops-rounds.md).

**How it shows.** A head returns after `takeover_s`, and before the spare has its grant. The region's updates since the takeover end `refused_closed`. None had a receipt, and their sites are told.

**Cause.** The spare can't seal before it holds a version, and its open delta ends with its hub, as in a crash.

**What failed.** To let the spare keep the stripe, as a new worker does. Both then ran as heads, and the rounds still ended `refused_closed`, with all replicas back and in a bare majority (one run each).

**Why it stays.** Three more fixes were thought through, and none was built.

- The old head also waits for its spare. But it may be the vote that a bare majority needs at once (P7), and its disk
  has promises that can't be lent. A spare that holds on only while it reaches enough replicas turns a late restart into a whole takeover, with [that one's risk](returning-head-cannot-vote.md),
  and doesn't help a region that is cut off.
- The spare hands its open delta to the head. Every stripe would have to keep its part through a change of head, and the tally would need a new owner.
- The head takes the work from a site's model. That is a prediction, which also holds the old head's unjudged deltas, and the two can't be told apart.

**Test.** `test_a_head_that_returns_to_its_spare_keeps_the_work_of_the_spares_rounds` is expected to fail.
