# One array under two names trained a far worse model

**Found by** an independent test of the clients.

**How it showed.** With `ArraySite({"embedding": w, "head": w})` the export's squared error was 0.17 to 700,000, against 0.004 with one name. Nothing raised.

**Cause.** Each merge was added to that memory twice, and the surplus went out as work. Only the PyTorch wrapper looked for shared memory.

**Fix.** `ArraySite` shares such an array once, with the other names as aliases. The library refuses any tensors that overlap, for C++ sites too.

**Test.** `tests/python/test_tied_arrays.py`.

**Cost.** A run that was begun with both names as tensors refuses such a site now. Its model was spoiled anyway.
