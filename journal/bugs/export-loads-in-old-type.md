# An export loaded in the first folder's type

**Found by** an independent test of the clients.

**How it showed.** A bf16 model was tuned in fp32. `from_pretrained` cast the export to bf16, which put 88% of the values back where they began, and lost 79% of the gain.

**Cause.** `config.json` was copied unchanged. The evaluator took the first folder's type too.

**Fix.** After writing the weights, an export sets the type in whatever configuration the folder has. Mixed types give `float32`. The evaluator takes the run's type.

It edits the text, since a JSON parser refuses Python's `Infinity`. A configuration with no type gets one, or the loader would take that of the first tensor, which may be frozen.
The digest by which the next export knows its own copy leaves the type out. Otherwise another `--dtype` would look like a user's edit.

**Test.** `test_a_drawn_export_is_the_model_of_the_job_alone_in_two_runs_in_a_row` and `test_each_export_sets_the_type_and_keeps_the_users_other_edits`.
