# Partly open: a head that wins stripe 0 back drops the rounds that its spare has made

**Found by** the fix of [the same for a worker](returning-worker-drops-rounds.md).

**How it shows.** A head returns after `takeover_s`, and before the spare has its grant. The region's updates since the takeover end `refused_closed`. None had a receipt, and their sites are told.

**Cause.** The spare can't seal before it holds a version, and its open delta ends with its hub, as in a crash.

**What failed.** To let the spare keep the stripe, as a new worker does. Both then ran as heads, and the rounds still ended `refused_closed`, with all replicas back and in a bare majority (one run each).

**Fix.** A head that starts waits for a spare that is at work, while the other regions have the votes for that spare's recovery. With cold spares, that would have turned a late restart into a long fetch.
A [warm one](../warm-spares.md) has its grant about two seconds later. The tests are those of `ReturningHead`, and `spec/handover.pml`.

**What is left.** In a bare majority the run needs the old head's vote (P7). In a region that is cut off, only the old head has a grant, and so can admit a new site (P6).
In both cases the old head still wins, and so does a head that was only paused. Four more fixes were thought through, and none was built.

- The spare hands its open delta to the head. Every stripe would have to keep its part through a change of head, and the tally would need a new owner.
- The head takes the work from a site's model. That is a prediction, which also holds the old head's unjudged deltas, and the two can't be told apart.
- In a cut-off region, the head waits until the cut ends. But the cut may end in a bare majority, which needs that head. The rounds of the whole cut would then be lost, and not only those until the head's return.
- The head gives its promises to the spare, and gives up its own vote for good. That would mend both cases. But it is a new way to become a voter without a majority's word,
  so the rules for tenures, old disks and `vouch` would all need to be checked again. It also can't help a head that has rebooted, and so can't prove its disk.

A last reading looked for a smaller fix, and found none. The work is only in the spare's memory, and can reach a version only through a grant. In a cut or a bare majority, the spare can't get one without the old head's disk.
So each fix moves either the work or the promises, or keeps the old head out and risks the run's majority.

Sites that send those rounds again were [tried, and spoiled the model](../resending.md).

**Test.** `test_a_head_that_returns_to_its_spare_keeps_the_work_of_the_spares_rounds` cuts the region off, and is expected to fail.
