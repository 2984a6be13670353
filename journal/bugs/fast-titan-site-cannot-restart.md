# A fast torchtitan site couldn't start again

**Found by** an independent test of the clients.

**How it showed.** A site was killed after its own step 152, in the middle of a run of 150. Every further start failed with `Missing key in checkpoint state_dict`.

**Cause.** torchtitan writes its last checkpoint, which has only the model, after `training.steps` of the site's own steps. A slow site never wrote one.

**Fix.** The example writes the last checkpoint when the run ends.

**Test.** `test_torchtitans_last_checkpoint_comes_when_the_run_ends`.
