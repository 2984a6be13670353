# Spares take over when the operator stops many machines (partly open)

**Found by** an independent test that followed the manual on three regions, each with two stripes and a spare.

**How it shows.** Nothing acknowledged is lost in either case.

- The operator drained the run, and stopped the machines one by one, each head first. The first head handed its stripe to the spare, which took updates again.
  The sites were still running, so the disks ended two versions after the closing version that `drain` had named.
- The operator sent SIGTERM to all three heads at once. Each still reached the other two, and so handed its stripe to a spare. No spare could recover, and the run stalled.
  `status` gave the remedy. Once the old heads were started again, the run went on by itself.

**Cause.** A drain is a mark in the head's runtime folder, which a spare doesn't have. A head decides on a handover alone, without knowing that other heads are stopping too.

**Fix of the first case.** A head tells its region's other machines whether it is drained, and a spare that takes its place starts as it last heard.
We had thought that this needs the drain in the ledger. But upgrades and `restripe` rely on hubs that start undrained, and only a machine that runs can take over.

**Fix of the second case.** A stopping head that hears a willing spare asks the leader for its turn, and works on as usual meanwhile. `VoteMover` gives one turn at a time, and only while a majority of the other voters votes.
A turn ends when the region votes again under a new grant, and agendas carry it to the next leader. No turn is given while a change of voters is open, and a change counts on no head that has asked.

| Option | Outcome |
|---|---|
| No handover if other heads stop | A spare takes any stripe that has been silent for `takeover_s` |
| Stop taking updates at once, and queue only the exit | Not built. The last region's sites would train alone through every other takeover, and the leader would have no successor |
| Only voters' heads ask | Our first design. Spin stops the run with it: a newcomer's head goes while its promotion is open (`ONLY_VOTERS_ASK` in `spec/moves.pml`) |
| **Every head with a spare asks, and works until its turn** | Chosen |

Every wait ends. A voter that has been silent for 10 s isn't waited for, nor a spare after 60 s, nor a voter that is heard but hasn't voted in 5 minutes. A head whose spare stops goes at once.

**What failed.** An independent test broke this fix twice.

- Only one of three heads had a spare, and all were stopped. That head waited and worked while the others left, and lost its work. Voters that stop without a turn now stay while the waiting heads need them,
  and those heads stop with them if no majority would remain. `test_a_head_that_waits_for_its_turn_gets_its_work_judged_before_the_majority_stops` shows it.
  That at first took a hub whose worker stops for one that goes, and stalled 4 of 4 trials that stop heads and workers together. Reports now tell the two apart (`VoteMover.*`).
- Spares came up just after the SIGTERM, so no head had asked, and all handed over. Such a head now starts again and asks, which costs it one start. A drained head doesn't, since that would end its drain.
  `LifeCycle.AStopThatIsPutOffHandsNothingOverAndStartsAgain` covers the restart.

Our own trials found two older bugs. A head without a vote waited a minute for a spare that had no leader, and exited with 1 (`test_a_head_without_a_vote_waits_for_no_spare_once_the_majority_is_gone`).
And `promote` gave up if its first hub was stopping. It now asks again until its timeout, which has no test.

A later independent test found two more orders of stops.

- One of three voters had no spare, and was stopped together with another's head. It went at once, and that head's spare then had too few voters to recover from. Such a voter now counts for a turn, and stays until the turn is over,
  if a majority will remain. It waits only 30 s for a silent spare, since its own stop would fail after 60. `LEAVE_IN_A_TURN` in `spec/moves.pml` shows the bug, as does `test_a_voter_without_a_spare_stays_for_a_handover_that_needs_it`.
- The voters stopped just after a spare had its grant. The old head waited a minute for it to be stocked, and exited with 1. A head that has handed over no longer hears the other regions, so its heir now tells it when it lacks a majority.
  The head then ends as if no spare had come (`test_a_head_that_has_handed_over_ends_well_if_the_majority_then_goes`).

The same test stopped all heads while each fsync took 400 ms, and two votes moved at once. There were two ways out of turn.

- A stopping head took any stall of 5 s for a hung disk. It now needs one of 30 s. That alone mended none of 3 runs.
- A head whose disk had been slow for 30 s gave its stripe to a spare that seemed quicker. It now asks for a turn for that too, and leaves it to the stop if it is being stopped. 5 of 5 runs then passed.
  At first a head that was too stalled to ask never went, which `test_a_spare_replaces_a_head_whose_fsync_takes_longer_than_a_period` caught. Such a head now goes after a stall of 10 s, and that test takes about 20 s longer.

Only a test of `Placement` covers this, since the case takes minutes and depends on timing. Disks that hang on most voters at once still count as crashes.

**Cost.** A stop takes a round trip longer. Stopping a whole run machine by machine, with each head before its spare, took 25 s longer.

**What is left.** Heads that crash can't queue, and no fix is possible for them. Let the heads of a and b be gone, and their spares hear c. Either the heads are dead, or they choose versions behind a cut, as P7 demands.
The spares and c hear the same in both cases, so going on would fork the second.

A planned stop can still lead there. With two stripes and one spare, we stopped each region's head and worker together, and started only the workers again. The run stalled in three of three trials.
The heads left without a turn, as their hubs were ending, and each warned that its disk was still needed. Each returning worker then freed its spare to take stripe 0. In the trial that started the old heads, versions came 3 s later.
`test_one_spare_each_goes_on_when_only_the_workers_return_after_a_stop` is expected to fail for this.

**Test.** `test_spares_go_on_with_no_refused_work_when_all_heads_are_asked_to_stop_at_once`, and a third of the simulator's seeds with spares, which stop any set of heads beside a change of voters.
Also `test_spares_carry_a_drain_on_through_a_stop_and_a_crash_until_it_is_resumed` and `test_versions_go_on_when_heads_return_that_were_all_stopped_at_once`.
`test_spares_go_on_when_the_heads_of_most_voters_stop_at_once` is expected to fail. It kills two of three heads, so only spares that held their heads' promises could pass it.
