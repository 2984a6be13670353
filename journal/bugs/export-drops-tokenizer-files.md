# An export left out a part of the tokenizer

**Found by** an independent test of the clients.

**How it showed.** A second chat template lay in a subfolder. The export's tokenizer silently left the tools out of a prompt.

**Cause.** Only files at the top with four endings were taken. That also dropped `.spm`, `.tiktoken` and a model's own code.

**Fix.** All files are taken, also from direct subfolders, but for weights, training state, logs, keys and hidden files. A subfolder that has weights or keys is left whole, since a Trainer's folder holds its checkpoints.
Files of unknown kinds may add up to 128 MB, and `init` names the rest.

**Test.** `test_an_export_has_the_models_files_but_no_old_weights_or_secrets`.
