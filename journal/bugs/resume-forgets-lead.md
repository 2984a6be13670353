# A resumed site followed the wrong place in its schedule

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** Two sites brought a checkpoint at step 1,000 to a new run. One was preempted, and ended at the run's step 684 where the other ended at 496. A fast site with
`per_steps` gained a lead that it never had, and ended at 332 of 400.

**Cause.** The lead was worked out at each start, as the scheduler's step less the run's. After a restart that difference is mostly the time away.

**Fix.** The lead is noted as an attribute of the scheduler, which its `state_dict` saves. It is worked out only if there is no note, or the note is from further on than the run, and so of another run.

The site's own `state_dict` was the other place for it. But many loops don't save that, and the lead belongs to a scheduler, of which a site may have several.

**Tests.** `test_a_checkpoint_keeps_its_lead_through_a_restart`, `test_a_fast_site_gains_no_lead_by_a_restart` and `test_a_checkpoint_of_another_run_gets_a_new_lead`.

`torch.distributed.checkpoint` loads only the keys that the scheduler has already, so a later test resumed at 1,050 where 1,350 was right. The site's state now has the leads too, for a scheduler with no note:
`test_a_distributed_checkpoint_keeps_the_lead_too`. They are in its one string, since a new key would make older checkpoints fail to load.
