# An export into another run's folder kept that run's configuration

**Found by** an independent test of the fixes, as a lead.

**How it showed.** The weights were replaced, and `config.json` and the tokenizer stayed the earlier model's.

**Cause.** An export copied only the files that the folder lacked, so that a user's edits last. Nothing told an edit from another run's file.

**Fix.** The weights' metadata records the digest of each file that the run brought. The next export leaves a file alone if it brings the same one, and otherwise
replaces or removes the copy. It fails, before it writes, on a file that may be the only copy: one that was edited, or that came with another model that Headwater didn't write.
Old files go just before the weights are switched, and new ones come after, so a crash never mixes two models.

**Rejected.** The run's name can't tell: it defaults to the folder's. Moving all `.json` and `.txt` files aside would take the user's own too.

**Test.** `test_an_export_into_another_runs_folder_brings_its_own_configuration` and `test_an_edited_configuration_stays_for_its_run_and_stops_another`.

**What failed.** An independent try to break it found two faults. A run that brought no files deleted the configuration of the very model that it went on from, and `save_pretrained` in place
made the run's own export a stranger. Both now go by whether the folder's weights have the run's parameters: `test_a_run_that_brings_no_configuration_leaves_that_of_its_model`.

A second try found that a deeper model of the same width has all of a shallower one's parameters, so 2 layers were exported beside a configuration of 4. Weights no longer fit if they have one of the
run's tensors under a further layer number: `test_a_model_with_fewer_layers_is_not_exported_beside_the_deeper_ones_configuration`. Other extra tensors don't count, as a saved model also has the local ones.

**Limits.** Weights with the run's parameters, no more layers and no record count as its own, even if they have a bias or a head that it lacks. A folder without weights keeps its files. Of those that the user added, only `config.json` stops a model of other shapes.
