# A resumed Trainer lost the callback's options

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** With `restore_callback_states_from_checkpoint`, a job with `local=[...]` was refused as another model. One with a `Path` for its credential looked for the default one.

**Cause.** The callback was an `ExportableState`, so the Trainer built a new one from the options that JSON could hold.

**Fix.** It is one no more. It writes its state into the Trainer's under a key that is no class's name, so the user's own callback stays. The earlier key is still read.

**Tests.** `test_a_resumed_job_keeps_its_options_when_the_trainer_restores_callbacks` and `test_a_checkpoint_of_the_last_release_still_gives_the_newest_version_seen`.

**Cost.** With that setting the Trainer logs that it ignores the key, and it still rebuilds the callback from a checkpoint of the last release.
