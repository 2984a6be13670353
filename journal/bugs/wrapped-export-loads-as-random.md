# The export of a wrapped model loaded as a random model

**Found by** an independent test of the clients.

**How it showed.** A site held GPT-2 as `self.model`, as Lightning's modules do. `from_pretrained` found none of the export's 29 tensors, and made them up.

**Cause.** The prefix was taken off on the way in, but the export had the site's names beside the first folder's configuration.

**Fix.** A folder with that configuration gets the first weights' names, through the same `Naming`. `load_into` allows the prefix too.

A run from a backup has the configuration but not the first weights. So `init` lists their names in a small file, which travels with the configuration.

**Cost.** Such a folder no longer loads into the wrapper itself. An export to one file keeps the site's names.

**Test.** `test_a_drawn_export_is_the_model_of_the_job_alone_in_two_runs_in_a_row` and `test_a_wrapped_models_names_and_prompts_outlast_a_backup_and_an_upgrade`.
