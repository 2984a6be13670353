# `export --parts` destroyed the earlier model, and saved no memory on frozen ones

**Found by** an independent test of the operator's tools.

**How it showed.** Part 1 exited with 0, deleted `model.safetensors` and wrote an index of files that didn't exist. By part 2 the version was no
longer recent. With a mostly frozen model, each of 5 parts took 4.7 bytes a value of the whole, and one file got all of it.

**Cause.** Each part published the index. Hubs don't know the shapes of frozen tensors, so those were dealt as empty, and all were widened to fp32.

**Fix.** `--parts` and `--part` were never released, and are taken out. Parts from separate commands would have needed a shared name, a
test for the last one and a pin. Frozen tensors are now copied from their file a piece at a time, so they take no memory in any export.
`Reader::ReadTensors` stays, since the lab's observer uses it.

**Test.** None for the option, which is gone. `test_a_quantized_base_is_exported_bit_for_bit` covers the copying.

**Cost.** An export needs 4 bytes of memory for each trained value.
