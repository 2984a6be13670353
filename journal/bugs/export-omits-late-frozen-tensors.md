# The export of a run from the first release lacked its frozen tensors without a word

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** The export had no frozen tensor and gave no warning, also after the upgraded sites had recorded their fingerprints. The manual says that an export names those that it lacks.

**Cause.** An export looked only at version 0's layout, where the first release listed none.

**Fix.** `export` and `verify --export` also name the frozen tensors that later entries of the ledger brought.

**Not taken.** Writing them into the file. They may be a passing site's, such as a teacher, and a run that starts from the export would then demand them of every site.
Until an upgraded site has joined, nothing knows of them.

**Test.** `test_an_export_names_frozen_tensors_that_version_0_did_not_list`.

**Cost.** One more question to the hub.
