# An export into another run's folder keeps that run's configuration

**Open.** An independent test of the fixes gave it as a lead.

**How it shows.** The weights are replaced, and `config.json` and the tokenizer stay the earlier model's.

**Cause.** An export copies only the files that the folder lacks, so that a user's edits last. Nothing tells an edit from another run's file.

**Not tried,** for lack of time. The earlier weights' `headwater.run` could tell that the folder is another run's, and the export could then refuse it.

**Test.** `test_an_export_into_another_runs_folder_brings_its_own_configuration`, expected to fail.
