# A buffer of type `kInt64` didn't come back exactly past 24 bits (partly open)

**Found by** the project's own review of buffers.

**How it showed.** Another site and an export got 2^24 for 2^24 + 1. PyTorch's BatchNorm counter and integers named in `buffers` have that type.

**Cause.** Hubs hold a `kInt64` as one float. To widen every one would make each stored run with a BatchNorm refuse its sites.

**Fix.** A site of one rank whose values need more offers the buffer as a `kExactInt64`. If the run has the other of the two types, a site takes the run's, as it takes the run's order of tensors.

**Test.** `test_an_averaged_count_begins_exactly_and_sites_take_the_runs_type`.

**What remains.** A run's layout is fixed, so a count that begins small is an average of 24 bits for good: `Weights.KnownBugACountOfTypeInt64ThatGrowsPast24BitsIsSentExactly`. `kExactInt64` is exact at any size.
