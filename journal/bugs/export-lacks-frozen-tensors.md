# Exports silently lacked frozen tensors

**Found by** independent tests of stored data, of the PyTorch wrapper and of the operator's tools.

**How it showed.** `export` exited with 0 and no word, and `from_pretrained` made the missing tensors up:

| The frozen tensor | Cause |
|---|---|
| Was tied, and the file had its other name. `--repeat-tied` wrote one name | Sites sent a frozen tensor's first name only |
| Was renamed by the loader, as GPT-NeoX's `embed_out` is | The file was searched by name alone |
| Was int8, fp8 or float64 | Only fp32, bf16 and fp16 were copied |

Whatever wasn't found was skipped.

**Fix.** `FrozenTensors` finds each one by its names, or else by its fingerprint among the file's tensors that the model has no name for. That also serves runs
which began without the other names. It takes only values that have the run's fingerprint, copies any type bit for bit, and the command names
each tensor that is still missing. Sites now send a frozen tensor's other names, and say which of their constants are unsaved buffers.

A search by fingerprint rounds the file's values to the sites' type and asks for agreement to 1e-9. The sites' own tolerance, 0.8% in bf16, could take one
layer's norm for another's. It takes no tensor of zeros, whose fingerprint doesn't tell its size.

**Not taken.** Failing when a tensor is missing would stop the exports of every run that has frozen tensors and no `--from`. Copying the file's unknown tensors
along would serve Mixtral's experts, which the loader fuses, but nothing could check them against the run.

**Tests.** `test_frozen_exports.py`.

**Cost.** One more pass over the frozen tensors. A run from an earlier release doesn't tell unsaved buffers from frozen tensors, so its exports name those too.
