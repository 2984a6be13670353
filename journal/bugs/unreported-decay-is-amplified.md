# Decay that a site doesn't report is amplified (open)

**Found by** the project's own study of the update rule. A NumPy or C++ site that applies decoupled weight decay and doesn't report it has it whitened and multiplied by the gain, like any work.

**Considered.** The site could take the part of its update that points along the weights for decay. But a gradient has such a part too, which would then lose its gain, and
cancels the decay's in a trained model. Only values without gradient show the decay by itself, and most tensors have none. Nothing was built.

**Test.** `test_unreported_decay_acts_once`, which is expected to fail. The PyTorch wrapper reports decay by itself.
