# The documented way to start from a Pythia or a Mixtral failed

**Found by** independent tests of the PyTorch wrapper and of stored data.

**How it showed.** The manual said to call `save_pretrained` if `from_pretrained` renames tensors. A site that loaded that very folder was refused, and told to do the same again.

**Cause.** Transformers 5 writes the published names again, unless it is given `save_original_format=False`. A PEFT model's `save_pretrained` writes no `model.safetensors`.

**Fix.** The manual and the refusal give recipes that work. A hub can't follow the loader itself: Mixtral's fuses tensors, and a first site's values may be random.

**Test.** `test_a_model_whose_tensors_are_renamed_starts_as_the_refusal_says`. The finder's scripts follow the old recipe, so copies with that one argument added were run. A second reader ran them too, and both pass.

**Cost.** None.
