# A run from a narrow export refused a site that had loaded it

**Found by** an independent test of the operator's tools.

**How it showed.** A run with frozen fp32 weights was exported with `--dtype bf16`. In a new run from that file, an fp32 site that loaded it was told that its
frozen tensor differed.

**Cause.** The export's list of tensors kept the fingerprints of the unrounded values, and version 0 took them from there.

**Fix.** Version 0 takes fingerprints from an export's values, as it did from any other file's. That also mends exports that exist already, and edited ones.

**Test.** `test_a_run_from_a_narrow_export_admits_a_site_that_loads_it`.

**Cost.** Stripe 0 reads the frozen tensors once more when it starts a new run.
