# The batch that Accelerate had read ahead counted as trained once its loader was freed

**Found by** an independent test of the clients.

**How it showed.** A loop with `per_step=1` broke right after a step, freed its loader, and went on with another set. Both passes were done, and the export lacked 32 of 800 samples.

**Cause.** The site asks Accelerate's loader whether it holds a batch back, through a weak reference. A dead one passed for a loader that had delivered everything.

**Fix.** The site notes the loader's last answer as it is freed. Taking a dead loader for one that holds a batch would be simpler. But a loop that makes its last step after the loader's end would then get that batch for ever.

**Test.** `test_a_freed_loader_of_accelerate_has_delivered_what_it_had_before`. The fix costs nothing.
