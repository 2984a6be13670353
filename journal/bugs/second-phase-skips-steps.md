# A second phase skipped as many steps as its checkpoint had made

**Found by** annealing from a backup, with `start_step` and a Trainer checkpoint. The bug needs no backup.

**How it showed.** A phase of 20 steps that resumed a checkpoint of step 10 made only 10 steps. With a checkpoint of step 30, the job raised that it had already ended.

**Cause.** A scheduler's state has a note of its lead, with the `start` that it followed. A note with another `start` was treated like no note.
The scheduler then looked like one that was trained before it joined the run, and so kept its count as a lead.

**What failed.** A warning in the manual came first, and left the wrong result in place.
The first fix, 2c07e22c, gave no lead to a scheduler whose own note had another `start`. It was tested only with a Trainer, and missed two cases:

- The schedulers of Megatron and DeepSpeed have no note, nor has one that `torch.distributed.checkpoint` loads. Their notes are in the site's state, which was searched only for the new `start`.
  An anneal of 20 steps still made 10 steps from step 10. From step 30 it made none, with no error.
- A scheduler was replayed only if its count was past the new phase's step. A late site at the same count made one step at the old rate.
  If the scheduler builds on its last rate, all later rates were wrong too.

**Fix.** `catch_up` asks one question for every kind of scheduler, `is_of_another_phase`, and then puts the scheduler back to its step 0.
The answer comes from the scheduler's note, or else from the site's state. Without either, a `start` above 0 is enough, since a loop may not have saved the site's state.
A checkpoint from outside any run still keeps its lead in a first phase.

**The peak rate.** A Trainer's anneal also kept its checkpoint's peak, 0.01 where the job asked for 0.001. Any resumed Trainer does that, but here a site without a checkpoint would train at another rate than the others.
The callback runs only after the Trainer has loaded the checkpoint, when the groups' new rates are gone. At first a new phase scaled the rates by new over old, which [failed in three ways](second-phase-has-wrong-rate.md).

**An older version.** A site that joined within milliseconds of a `leave` could get an older version, such as step 3 of 10. Its anneal then stayed at step 0 until the run's count reached `start`.
Such anneals of 20 steps made 23 or 24. A new site now [waits for the run's newest version](next-region-gets-old-buffers.md).

**Room for a region that had left.** If a phase began in another region at once, three steps in each of two regions counted as 5. A hub calls itself working for over a second after its last delta, so the next region got half a share.
The leader now leaves no room for a region with neither sites nor work: `Weighing.ARegionWhoseSitesHaveLeftIsLeftNoRoom`.

**Still open.** A hub without a leader can't know that version.
Waiting for `start` would hang a lone site, and believing `start` would let a schedule that begins later run ahead.
`test_a_phase_has_its_own_steps_though_the_runs_count_comes_late` is expected to fail.

**Tests.** `test_phases.py` checks the rate of every step. `stacks/anneals.py` does so with the real schedulers of Megatron and DeepSpeed, and `test_trainer.py` with a Trainer.
