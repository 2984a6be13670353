# An export rounded away the work of a site that trained in fp32

**Found by** the developers, who had recorded it as a limit. An independent test showed it.

**How it showed.** The first site held `a` in fp32 and `b` in fp16, and the second the other way round. `b` moved by 0.00040 at the hub, and by 0 in the export.

**Cause.** A tally carries only how many fp32 parameters a site has, and both had one.

**Fix.** The head counts the parameters that are fp32 in the run's layout or have another type at the site. That is over the run's own count just when
the run's types don't hold the site's work, so the tally and the ledger stay as they are. It also notices bf16 beside fp16.

**Test.** `test_a_tensor_that_any_site_trains_in_fp32_is_exported_so`.

**Cost.** 4 bytes a tensor for each rank at the head.
