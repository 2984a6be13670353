# A cast after `join` cancelled the others' work

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** One site called `model.bfloat16()` after `join`. A gain that its fp32 peer trained moved by 0.008 in the export, where 0.104 was right.

**Cause.** The library's copy kept the type that the model had at `join`. Each merge was rounded into the bf16 parameter, the rounded value was
read back, and the site sent minus the merge.

**Fix.** The check of shapes before each step looks at a parameter's type too, and raises before anything is sent. Earlier work is still handed in.
Following the cast would need the library to change a tensor's type while joined, which is a feature. Buffers aren't checked, since a pass under
autocast may rightly overwrite one with a narrower value.

**Test.** `test_a_cast_after_joining_is_named_before_anything_is_sent`.

**Cost.** A loop that cast after `join` now has to cast before it.
