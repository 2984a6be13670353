# An export held another model's frozen tensors

**Found by** an independent test of the operator's commands.

**How it showed.** `init DIR --from OTHER` on a deployed run exited with 0 and replaced `first-weights.safetensors`. `export` then joined the run's
trained weights to the other model's frozen ones.

**Cause.** `init` looked for marks of `format`, which are only on the hubs' machines. `export` checked the file against the cluster file, which `init` had just
rewritten, and never against the run.

**Fix.** `init --from` never replaces first weights that the cluster file names with others. `export` checks each frozen tensor against the run's
fingerprint, which also covers a late `--from` on a run that began without one.

**Tests.** `test_a_second_from_replaces_nothing` and `test_an_export_refuses_first_weights_that_came_after_the_run_began`.

**Cost.** To change your mind before a run is deployed, delete `first_weights` from the cluster file first.
