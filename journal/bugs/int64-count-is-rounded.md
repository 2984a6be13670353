# A buffer of type `kInt64` didn't come back exactly past 24 bits

**Found by** the project's own review of buffers.

**How it showed.** Another site and an export got 2^24 for 2^24 + 1. PyTorch's BatchNorm counter and integers named in `buffers` have that type.

**Cause.** Hubs held a `kInt64` as one float.

**Fix.** A site offers every such buffer as a `kWideInt64`: three floats, which are [averaged as one](float64-buffer-leaves-its-values.md). If the run has one float, the site takes
the run's type, as it takes the run's order of tensors. The ledger has the new type as an exact int64 with a flag, so it needs no new format.

**What failed.** The first fix widened only a count that began large, and gave it to its last writer. One that began small stayed rounded.

**Tests.** `test_an_averaged_count_that_begins_small_stays_exact`, `Joining.RanksTakeTheNarrowCountOfARunFromAnEarlierRelease` and `test_a_run_with_a_wide_count_opens_whole`.

**What can't change.** A run's layout is fixed, so one that an earlier release began keeps 24 bits. A run started from its export is exact. An error at 2^24 was rejected: no site could
go on in that run, since `local` changes the layout too. `Weights.KnownBugSoIsTheNarrowCountOfARunFromAnEarlierRelease` shows it.

**Cost.** A `Reader` gets three floats for each such value. A site dials twice to join an earlier run that has one.

**Refused since 0.5.0,** after all. A site stops before such a run would round a count, and the error names the export as the way on. `Joining.ASiteStopsBeforeSuchARunRoundsItsCount`.
