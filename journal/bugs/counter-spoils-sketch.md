# A large buffer made a sketch's coarsest pass count as the version

**Found by** an independent test of the core.

**How it showed.** A model had a count of tokens of 1e9. After a cut of 25 s, the region's sites got weights that were off by half of their size, under a current version's number. Their loss rose
126 to 490 times, and that of healthy sites by a fifth.

**Cause.** A sketch is close enough when its shards' errors, summed, are within what they allow. Values that no version moves allow a small share of their size, and that went for buffers too, which are
exact. Likewise one shard with large steps excused any error in the rest.

**Fix.** A buffer allows nothing, and no shard makes up for more than a typical one allows. A bound for each shard alone would wait for some 20 passes over any that hardly moves.

**Tests.** `SketchCoder.ALargeBufferAllowsNoError` and `SketchTest.AShardWithLargeStepsHidesNoOthersError`. The simulator's check had the same gap for buffers.

**Cost.** A model whose shards move very unevenly needs more passes before its sketch is used. Tensors that share a shard are still judged together.
