# An export of torchtitan's Llama lost its q, k and v matrices

**Found by** a model acting as a user, who put the example's export through torchtitan's own converter.

**How it showed.** The converter gave 15 tensors of 21, with no error. A run could not start from the model's `state_dict` either.

**Cause.** The run had the modules' tensors, and a `state_dict` hook saves the fused `wqkv` as three.

**Fix.** The run has the tensors that the model saves. [saved-names](../saved-names.md) has the design.

**Test.** `test_saved_names.py`.
