# A buffer of type `kInt64` doesn't come back exactly past 24 bits (open)

**Found by** the project's own review of buffers. Hubs hold a `kInt64` as one float, so another site and an export get 2^24 for 2^24 + 1. PyTorch's BatchNorm counter and integers named in `buffers` have that type.

**Considered.** `kExactInt64` is exact, and the Python clients use it for all other integer buffers. To treat `kInt64` alike changes how many floats a tensor takes, so every stored run
with a BatchNorm would refuse its sites, unless they first asked for the run's types. That was not built.

**Test.** `Weights.KnownBugACountOfTypeInt64ArrivesBitForBitPast24Bits`.
