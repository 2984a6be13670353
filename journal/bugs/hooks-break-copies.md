# After `join`, a copy of the model couldn't be compiled or scripted

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** `torch.compile` of a deep copy, and `torch.jit.script` of the model or a copy, raised errors from deep inside torch.

**Cause.** A forward hook samples each step's inputs. A copy kept a built-in in its place, which neither compiler can read, and TorchScript compiles every hook.

**Fix.** The sampler takes the place that `Module.compile` uses for a module's call. Torch leaves that out of copies and pickles, and neither compiler looks at it.

A global hook would slow every module, and makes `torch.compile` warn. A dictionary of hooks that hides ours would have broken the handles of the user's own.

**Test.** `test_a_joined_model_and_its_copies_may_be_compiled_and_scripted`.

**Cost.** It sets a private attribute of the module. After a later `model.compile()`, batches are told apart by their steps, as they are for a compiled model.
