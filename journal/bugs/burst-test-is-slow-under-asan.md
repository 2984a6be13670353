# `make sanitize` failed a test that is slow under ASan

**Found by** a run of the sanitizers. Both cases of `Training.ABurstOfModelsDoesNotEndAConnection` needed over 60 s for 170 rounds on busy cores.

**Cause.** Builds with ASan or UBSan compiled the block codec with `-O0`, since optimizing it seemed never to end. We blamed ASan's checks. It was UBSan's checks of pointers, and `-O1` made it worse.

| Flags for that file, with Clang 14 | Core-seconds to compile |
|---|---|
| `-O0` | 11 |
| `-O1`, also with no unrolling, no check of scopes, one instruction set, or traps in place of reports | Over 140 |
| `-O2` with no check of scopes | Over 140 |
| `-O1` without UBSan | 121 |
| `-O2` without UBSan | 56 |
| **`-O2` without UBSan's `null`, `object-size` and `pointer-overflow`** | 48, and 123 with GCC 12 |

**Fix.** The file has the last row's flags. The test is unchanged. Side by side on busy cores, each case took 3 s, and the old build's failed after 60 s.

**Cost.** That file takes 37 core-seconds more to compile. UBSan no longer reports a bad pointer there that is never used. ASan still reports one that is used, and UBSan's checks of alignment, shifts and overflows stay.

Since then, `numeric_test` compiles its own copy of the file with `-O0` and every check. So the codec's tests have the three checks again, and the other programs stay quick.

## What is left

The simulator's tests have never run in full under a sanitizer. On busy cores, ten seeds of `sim.hubs` took 35 s under ASan. At that pace its 1,000 seeds need about 1,750 s on two cores, and its limit is 1,200 s.
A hundredth of each test's seeds, and at least two, passed with no report.
