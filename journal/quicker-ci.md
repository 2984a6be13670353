# Making CI quicker, and every test able to fail

## The problem

CI took 1,388 s on 32 cores, and most cores were idle for most of it. Three suites ran in turn, and a Python test starts real hubs and then mostly waits for them.
These figures are from 32 cores that other work kept busy.

| Part | Work | Time |
|---|---|---|
| The build | 3,100 core-seconds | |
| C++ tests | | 171 s on 8 jobs |
| Python, 672 tests | 4,757 test-seconds | 458 s on 16 workers |
| PyTorch, 546 tests | 2,695 test-seconds | 255 s on 12 workers |
| A short run under the sanitizers, which is new | 2,700 core-seconds | |

## What was changed

**The suites run side by side** on 16 cores or more. Lint and the sanitizers run at idle priority, on the cores that the tests leave.

**The longest tests begin first.** The last 150 s of the Python suite were two chaos tests on one worker.

**The short run under the sanitizers uses Clang,** which instruments a file in 15 s where GCC takes 24. The run leaves out the region's tests, which take 266 s there.
The 2,700 core-seconds above still include them.

**The usual run has one voter.** The hubs' logs showed where a test of the wrapper waited. These are medians.

| Run | From the start to a leader | From the first weights to version 0 |
|---|---|---|
| Two voters, as before | 0.40 s | 2.11 s |
| One region | 0.03 s | 0.06 s |
| Two regions, one voter, as now | 0.04 s | 0.06 s |

A leader waits 2 s for a majority to offer the same first weights. That is right for a real run, and happens once. In a test only one region has a site at first, so each test paid the 2 s.
The second region is still there, so tests still see work cross between hubs. Tests of elections, and of sites that start together, keep two or three voters.

| Tests that passed both times | Before | After |
|---|---|---|
| 382 of PyTorch | 1,662 s, median 2.8 s | 1,129 s, median 1.6 s |
| 128 of NumPy | 550 s, median 3.5 s | 394 s, median 1.8 s |

Each figure is from one run on 4 busy cores. Some tests also got lossless updates in between. A test's hubs are now killed at its end, where they were stopped cleanly before. That gain was not measured by itself.

## A scripted hub was not built

The plan was to test the wrapper against a scripted hub, since its tests averaged 5 s. The guess was that starting hubs was the cost, and it was wrong: a fixture takes 0.2 s.
After the change above, 389 of 499 PyTorch tests take under 3 s, and 462 s together. The other 906 s go to tests that start ranks, run a Trainer, compile a model or need many real versions,
and a script would spare them little. So a hub that cost nothing would save about a minute on 8 workers, in a suite that already ends before the Python suite does.
It would be a second implementation of the protocol, and the tests would no longer show that the wrapper and a real hub agree.

## The usual run has the default rule

The usual fixture had plain averaging, which no user runs. Now 165 test functions have the default rule, and 57 ask for `plain_run` because they predict weights. No check was loosened.
A test that predicts a sum of steps keeps plain averaging even if it passed once under the default rule, since a short run's export held from 92% to 99% of the work, depending on how the steps fell into versions.

The largest differences were traced, and none was a bug:

- A matrix whose values all rose by 40 steps, but for three masked ones, was exported with 27 steps in most columns and 89 in the masked ones' columns. That is whitening, on an update of nearly rank one.
- A run with weight decay and no gradient was off by 0.02% to 8% of the decay. In the runs that were traced, the error grew with the steps that went through the momentum.

Plain averaging alone no longer gives exact weights, since the codecs add noise. In one run of CI 44 tests failed on that noise, so `plain_run` also has lossless updates.
The tests of the device's path keep packed updates, at 8 bits.

## Every test can fail

CTest's `WILL_FAIL` and pytest's `xfail` accept any failure, also a crash or a broken setup. Four tests were not even strict, so no outcome failed them.
Now only the check that a bug fails is marked, and the test fails if that check passes.

| Test that was not strict | Now |
|---|---|
| A stop on full disks | It waits for all three hubs, since one that loses its leader ends sooner |
| An undo on a slow disk | Only a timeout counts as the bug. A first form required the words "still being stored", which one timeout of four lacked |
| A late site at a hub with an old disk | It was certain already |
| A simulated stop of many versions | Both seeds stop in time now, and are ordinary tests |

The last bug is not gone: 3 of the first 3,000 seeds show it now. Any change to the hubs gives a seed another run, so no seed can stand for it, and it has no test.

## Sleeps

The audit slept 40 s, because its checks allow a wait of 30 s and must be shown to fail. It now asks the checker how much calm the record still lacks.
That saves little, but a busy machine can no longer leave the calm too short. Three other sleeps became conditions.
Two remain, since a hub shows no sign of what they wait for: that a stalled hub has begun to drop arrivals, and that a head has dialled a stripe again.

## Clusters start in one way

`tests/python/hubs.py` writes the cluster and starts the hubs for the tests of the commands and of the Python package. `LocalRun` had its own cluster file and used `headwater up`.
The lab stays apart because it is a product, and the audit because it must share no code with what it checks.

## The result

All of CI took 565 s on a fresh clone of 7e4fb96, where it had taken 1,388 s. That includes the new sanitizer run and the tests of Megatron and DeepSpeed. The compiler's cache
was partly warm, and other work used some of the 32 cores. The Python suite took 392 s, and the checks at idle priority ended last.

An earlier run of a084b7d took 999 s, beside a load average of 120 to 250. There the audit reported once that a running site had lost its hub, with T at 2 s. Its record was not kept, so starvation is only the likely cause.
