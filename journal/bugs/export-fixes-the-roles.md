# A run from an export refused sites that froze other tensors (open for single files)

**Found by** an independent test of the clients.

**How it showed.** A tuning run began from an exported folder, and froze the embedding. Every site was refused. So was a site that made a buffer local, or a parameter.

**Cause.** An export lists its tensors with their roles, and the new run made version 0 from that list, before it heard any site.

**Fix.** An export with the first folder's configuration has no such list, and starts a run like any folder of transformers. Its checksums still count.

**Still open** for other exports. Their list lets a run have version 0 with no site, and carries the fingerprints of frozen tensors that the file lacks. Dropping it loses both.
The fingerprints could be kept apart. But version 0 fixes the roles, and a hub with no site can't know whether one with other roles will come. So either such a run waits for a site, which breaks the steps of 0.3.0, or the operator must say so.
The manual now gives that step: a copy of the file without its metadata. With it, sites that made a buffer local or a parameter joined.

**Test.** `test_a_drawn_export_is_the_model_of_the_job_alone_in_two_runs_in_a_row`. `test_an_export_to_one_file_starts_a_run_that_freezes_other_tensors` is expected to fail.
