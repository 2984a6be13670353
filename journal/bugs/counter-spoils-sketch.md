# A large buffer made a sketch's coarsest pass count as the version

**Found by** an independent test of the core.

**How it showed.** A model had a count of tokens of 1e9. After a cut of 25 s, the region's sites got weights that were off by half of their size, under a current version's number. Their loss rose
126 to 490 times, and that of healthy sites by a fifth.

**Cause.** A sketch is close enough when its shards' errors, summed, are within what they allow. Values that no version moves allow a small share of their size, and that went for buffers too, which are
exact. Likewise one shard with large steps excused any error in the rest.

**Fix.** A buffer allows nothing. Beside the sum, no shard may be off by over twice what it allows, and a shard counts as being as far off as its worst tensor. A tensor
sits a frame out while another in its shard is 4 times as far off: the codec alone left one that doesn't move at a tenth of its neighbour's pace for ever.

**What failed.** First no shard could make up for more than a typical one allows. With a calm tensor beside a larger, lively one, its loss still rose 144 times. With a bound for each shard it rose 18 to 20 times, all in the shard
that the two have in common.

**Tests.** `SketchCoder.ALargeBufferAllowsNoError`, `SketchCoder.ATensorWithLargeSteps...` and `SketchTest.ShardsWithLargeStepsHideNoOthersError`. The simulator's check had the same gap for buffers.

**Cost.** A model whose tensors move very unevenly needs more passes before its sketch is used. The lab's language model, with one region of four on a fifth of a link, was run once for 130 s before and once after, on a busy
machine: that region's goodput was 0.96 in both, its discount 0.60 and 0.56, and the loss 2.425 and 2.432. A tensor of under 128 values is judged only with its shard.
