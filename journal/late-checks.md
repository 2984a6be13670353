# Late checks

Three choices rested on small or short runs. This page checks them, and none of them changed. The last section checks the release.

## Broken sites in the main job

The goal is that one broken site in each region makes the main job at most 5% longer than if those sites were absent.
The two forms took turns on commit 22cfae88, on a virtual machine of 32 cores that ran nothing else. `bench/run main-job absent broken --seeds 141 142 143` repeats the runs.

| Seed | `absent`, s | `broken`, s | Longer by | Busy, `absent` and `broken` | Cores in use, `absent` and `broken` |
|---|---|---|---|---|---|
| 141 | 106.7 | 109.9 | 3.0% | 0.965, 0.964 | 26.9, 27.5 |
| 142 | 104.5 | 106.9 | 2.3% | 0.977, 0.974 | 23.9, 26.0 |
| 143 | 104.9 | 120.0 | 14.4% | 0.973, 0.920 | 24.2, 29.3 |

No run broke a promise. The medians differ by 4.8%, but **seed 143 misses the goal.**
In that run the machine was nearly full and the sites were less busy, which explains about 6 of the 14 points. We did not trace the rest, and did not repeat the run.
One suspect is that [hubs don't catch the stand-in's `corrupt` sites](broken-members.md).

## Panels of 512 rows

Short runs had suggested that panels of 256 rows keep most of the whitening's gain. This run is longer.
It used `losses` of `bench/rule/wide.py` at width 512, so that a panel of 512 rows spans the width. `bench/rule/hubs.cc` was changed to pass the height to `PanelsOf`.
Both sides had `Recipe("adamw", 1.5, 64, 2, 16, 0.995)`. That is width 256's recipe with the inner and the head's rates halved, and it was not tuned again.

| Steps | Held-out loss with 256 rows, seeds 141 and 142 | With 512 rows |
|---|---|---|
| 96 | 4.132, 4.146 | 4.166, 4.180 |
| 192 | 3.731, 3.735 | 3.748, 3.748 |
| 384 | 3.450, 3.457 | 3.455, 3.456 |
| 768 | 3.234, 3.241 | 3.216, 3.239 |
| 1,152 | 3.116, 3.114 | 3.098, 3.109 |
| 1,600 | 3.000, 3.026 | 2.999, 3.007 |

The taller panels are behind at first, and slightly ahead from about step 600. They need at least twice the arithmetic for each value, and the hub already misses its goal for CPU, so panels keep 256 rows.
A model of 13B values is ten times as wide, and this run can't say what happens there.

## Sparse, uneven rows under Adagrad

This is the job `rare-words` of `bench/rule`, with `torch.optim.Adagrad` in place of AdamW in `trial.py`. It has 8 sites in 4 regions, and 400 steps.
The figures are final losses, as medians of seeds 141 to 143.

| Rate | One site alone | Synchronous | Headwater | Without whitening | With 8 bits between regions |
|---|---|---|---|---|---|
| 0.1 | 0.916 | 0.699 | 0.695 | 0.817 | 0.695 |
| 0.3 | 0.801 | 0.398 | 0.464 | 0.620 | 0.463 |
| 1 | 0.619 | **0.107** | 0.221 | 0.359 | 0.221 |
| 3 | 0.854 | 0.131 | **0.125** | 0.168 | 0.122 |

At each side's best rate, Headwater's loss is 17% higher. Its best rate is the highest that we tried. At the rate that suits synchronous training, its loss is twice as high.
The codec between regions costs at most 3%, and the plain mean is worse than the default rule at every rate.
Commit b76baea was not run, so this does not show whether the job has become worse since then.

With the rule of 0.4.0, Headwater has 0.227, 0.130, 0.188 and 0.621 at rates of 1, 3, 5 and 10. Synchronous training has 0.107, 0.131, 0.431 and 2.19.
So the gap is real, and 21% at the best rates. Headwater acts as if its rate were about a third, likely because each site's Adagrad sums only its own rare gradients.
`test_adagrad_learns_rare_rows_as_quickly_as_in_synchronous_training` is expected to fail.

## Checks of the release

These checks ran on commit c7c55d73, unless a row names another commit.

### Packages

Each package was installed outside the checkout.

| Package | Trial | Result |
|---|---|---|
| The wheel, on Python 3.11 | The tutorial | A loss of 1.659 |
| The wheel, on Python 3.10 and 3.12 | A NumPy site, and an export | Both trained |
| The lab's wheel, on Python 3.12 | `headwater-lab demo` | Passed |
| A git URL, at a8164f2f | The tutorial | A loss of 1.723 |
| The `.deb` | Three hubs and a NumPy site | Trained and exported |

One hub of the `.deb` ran as the user `headwater`, with the service's command and folders. The machine had no systemd, so the unit itself was not started.

### Runs of earlier builds

The programs of b76baea, 98bbdac and 2d58fcf each made four runs of three regions: with one stripe or two, and drained or killed in the middle of training.
On every hub's disks, the old and the new `verify` gave the same digests and the same tensors. The new hubs kept the old ledger, exported the same tensors, and trained on.

One killed run of b76baea seemed to export other weights, and the mistake was the script's. `verify --json` names the newest version that the hub voted for,
but `--export` writes the newest that the hub saw chosen. The two exports of that chosen version were equal, byte for byte. The option's help now says which version it writes.

Twelve new runs were opened with 7bfd87b1, and eleven passed in the same way. In the twelfth, b76baea was killed after two hubs had appended an entry, and before they had counted it.
The old `verify` stops at the count, and the new one reads that entry too. Both gave the same digests. The script stopped at that difference, so this run did not train on.

### Sanitizers

Both builds used Clang. They ran the 1,364 C++ tests other than the simulator's, on three busy cores.

| Build | Result |
|---|---|
| TSan | Seven tests gave one false report. Protobuf makes an empty set on first use, under a guard that TSan can't see. The set is now made before any thread starts |
| TSan, at 9d0a7abf | 1,360 tests passed. The slow suites `Pace`, `Outage` and `Checks` were left out |
| ASan and UBSan | No report. Both cases of `ABurstOfModelsDoesNotEndAConnection` **failed,** since 170 rounds took more than 60 s |
| ASan and UBSan, at 9d0a7abf | No report in 665 tests of regions, readers, the client, the network and the hub. One case of the same test **failed** |

That test takes 4 s under TSan. Under ASan it took 32 to 49 s when it was run again, most likely because that build leaves the block codec unoptimized.
With `-O1`, the codec had not compiled after six minutes of a core. Without the check of scopes, the test was no faster. [Other flags have since mended that](bugs/burst-test-is-slow-under-asan.md).

The simulator's 23 tests were too slow to run in full. `sim.agreement` ran under both builds, and `sim.hubs` under TSan, with no failed seed and only the same false report.
At 9d0a7abf, three seeds of each of the 23 passed under ASan and UBSan.
