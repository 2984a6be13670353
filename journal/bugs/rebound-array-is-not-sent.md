# A NumPy loop that rebinds an array trains for nothing

**Found by** the project's own trials of training code.

**How it showed.** A loop wrote `w = w - step`, or `arrays["w"] = arrays["w"] - step`. `leave` confirmed every step, and the export had the first weights.

**Cause.** The site reads the memory that it was given, and the loop had gone on to other memory.

**Fix.** The site looks at the dict that it was given. `step` raises if a step has changed a new entry, while the site's array is unchanged and differs from it. A new entry alone is no fault, since the dict may have another use.

**Tests.** `test_a_loop_that_replaces_an_array_in_its_dict_is_stopped`, `test_a_loop_may_reuse_its_dict_or_copy_from_it` and `test_a_loop_whose_steps_never_reach_its_arrays_is_told`.

**Cost.** A look at each entry in each step, and a comparison of the parameters until one has changed.

**What is left.** A rebound variable can't be seen. The site warns if its first 16 steps change no parameter. That is no error, since steps at a rate of zero look the same, and so does a program that only follows a run.
`test_leaving_confirms_no_steps_that_were_made_on_another_array` is expected to fail.

**Closed in 0.3.0 as [a contract](../contracts.md).** Arrays are changed in place. The check of the dict's entries is deleted, and the warning of 16 idle steps stays. The tests that were expected to fail are deleted.

**Fixed in part.** Python counts references. `step` raises if nothing but the site refers to an array, since the loop can then neither change it nor get a merge. That covers a variable and a dict's entry, and a buffer too.
An array that only ever lay in a nameless dict passes, since such a program only follows the run. So does a view, whose base may be in use. It costs a few lookups for each array in a step.
The first form missed the variable: a cycle of frames in `Ending` kept the caller's dict alive until the next collection. The tests are in `test_rebinding.py`.

**Open again,** since a rule in the manual is no fix. [A sound loop looks the same](../contracts.md#what-cant-be-known). Expected to fail: `test_leaving_confirms_no_steps_that_were_made_on_another_array`.

An independent test found that an array from `safetensors.numpy.load_file` is a view, so the guard misses it, and `leave` confirmed 100 steps that the export lacked.
**That is fixed.** The site now counts the references to each base too, down to the owner of the memory. Only memory that others may share still passes, such as a mapped file's or a torch tensor's.
The tests are `test_a_loop_that_rebinds_a_loaded_array_is_stopped` and `test_a_loop_may_keep_only_what_its_arrays_are_views_of`.

**Ended in 0.5.0** by [a statement](../statements.md): `step` takes the arrays. `test_a_loop_that_rebinds_an_array_is_stopped_though_it_keeps_the_old_one`.
