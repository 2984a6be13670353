# Tests that failed now and then

## The problem

A run of CI at b81419c never ended: one of the 664 PyTorch tests hung, and nothing said which. Another run of that commit failed two tests.
With thousands of tests on the real clock, each one must fail far less often than once in a thousand runs.

## The hang

Every test now has a time limit, after which it prints the stacks of all threads. That is pytest's own `faulthandler_timeout`, which also works inside native code.

| Guess | Trial | Result |
|---|---|---|
| A pass never ends, and a loader's test waits for it | The loaders' tests, 720 times | No hang |
| A join or a stop waits for ever | 914 runs with three joins each, and random stops | No hang |
| `torchrun` or the Trainer hangs | Those tests, 440 times | No hang |
| A loader's forked worker collects garbage that an earlier test has left | A fork and a full collection after each test | **It hung after five tests** |

Those five tests leave a Gloo process group in a cycle of references. Its destructor waits for threads that a forked child lacks. The hang needs such a test, then a
test with a worker in the same process, and a full collection in that worker's short life. So repeating one file could never show it.
[The library now keeps such groups alive in a child](bugs/worker-collects-a-group.md). We have no stack from the run that hung, so this cause is shown to be possible, and not proved.

## Failures

| Test | How often | Cause |
|---|---|---|
| A device ends with the regional model | 12 of 200 | The test held one of two buffers that each step swaps |
| Every split moves the run as the whole model does | 1 of 4 | In one of its two runs, a site joined before the closing version |
| A lossy path gives way to a relay | Once, and not in 60 repeats | Not proved. It allowed 15 s, which four lost handshakes use up, and 1 s for each parcel. In 128 runs the relay took over within 2 to 9.4 s |
| A stripe without the WAN is named | Once, on 2 cores | It asked another region for the count of voters at the moment when the cause first showed, and now waits up to 10 s for that count, which is looser. The lag is inferred: in 500 later readings of 10 runs, the count was always right |

The lossy path's test counted its 15 s from the hub's start, but a hub can judge a path only once a handshake has crossed it. If the path opens late, parcels
first take the relay and then try the path, which the test took for a failure. `LossyPathTest` shows that order of events on a simulated clock, and holds the old limits from the
moment that the path opens. A session that ends in its first 3 s also leaves no verdict on its path. Later runs showed [a likelier cause](bugs/burst-of-loss-condemns-a-path.md), in the product.

## The marks could not judge a delta of one step

`tests/lab/test_hosts.py` requires that the marks would show any delta that was dropped or doubled. It failed in one full run, and the old checker has such a delta in 3 of 24 records from 2 crowded cores.
The product was right in the record that we traced: the two marks were within 0.6% of their due.

A delta with under three marks has no scatter of its own. The checker scaled its noise by the largest factor of any later delta of the region, and an outage seconds later made that factor 2.6 times too large.
Only the region's next delta takes the noise back, so the checker now uses the larger of those two factors. That bound is never looser, and the test is unchanged.
In the same 24 records, the widest allowance fell from 1.18 to 0.75 of a mark, and every delta is judged. The lab's tests and 14 new chaos seeds raised no false alarm.

## A late mask had too few versions to settle

A test set most weights to zero after each of 100 steps, and required the export's masked weights to be under 5% of the others. One full run gave 10.6%.
Those steps take half a second, so the clock decided how many versions the jump had to settle in. Of 48 runs, the worst gave 4.2% at e2435d2 and 3.8% at c7c55d7.

| The site trains until version | 10 | 20 | 40 | 80 |
|---|---|---|---|---|
| The largest masked weight in 64 runs, from weights of 1 to 2 | 0.080 | 0.033 | 0.0032 | 0.0011 |

The test now trains until version 80, and allows 1%. It no longer says how near a run of half a second comes, which the manual never promised.

## The suite ran out of ports

Two tests once found no 45 free ports in a row. Each test had kept its ports until its worker ended, and the suite had grown until the range of 22,000 had no such gap left. A test now gives its ports back when it ends.

## The marks of discounted work

At a load of 280, eight cases of `test_exactly_once.py` failed together: the checker saw only 85% of the forged updates, and one delta was unjudged. Neither the product nor the checker was wrong.

The scenario cuts a region off for 8 s. A quick machine makes over 31 versions meanwhile, and refuses that work. A slow one makes fewer, and applies its 170 updates with a discount of 0.14 to 0.25.
The region's next delta takes their noise back with no discount, so single marks no longer stand out.

| Runs | Forged updates that passed |
|---|---|
| Three on free cores, and three on two cores beside eight busy loops | 0 or 1 of 620 to 870 |
| Six with a `beat` of 0.28 or 0.5 s | Up to 188 of 1,012, and over a tenth in three. Nearly all were from the cut |

Crowding alone didn't show it, and a slow beat did at once. The two tests at first left out that region's deltas with a discount of under a third. In the six quick runs there are none, so the tests ask there just what they did.
All twelve records pass. A tighter slack was considered, but a site's rounding passes on from update to update, so it may be taken back at any later factor.

That left a fifth of a slow run's updates unchecked, also where no codec has noise. Four more records with a `beat` of 0.4 s showed what can be asked:

| Codec | The cut's updates | Seen if doubled | Seen if added once more with no discount |
|---|---|---|---|
| Lossless | 179 | 179 | 179 |
| 8 bits | 177 | 11 | 177 |
| 4 bits | 196 | 14 | 196 |
| 1.2 bits | 173 | 42 | 173 |

So the lossless run has no exception any more, and the others forge that work at the size of the last column. The lab still can't see one such update doubled at its discount. It does see a whole delta of them, or reports that it can't.

The audit's P5 failed in the same run, which led to [a bug](bugs/busy-hub-keeps-a-silent-site.md).

## Three runs of one commit

CI ran three times on 3180de6e. It passed twice on a quiet machine. The third run shared its 32 cores with other work, at a load of 150 to 340, and three tests failed. We stopped it after its tests, with clang-tidy and the short sanitizers unfinished.

- `Shifts.AKeptModelThatDiffersFromASitesIsNoticedAndReplacesIt` had a race of its own. A site reports a model before its worker has added that to the site's copy, and the test read the copy at once.
  With the worker delayed by half a second, it failed with the very same values. It now waits until the copy has the bits that it must have.
- Two tests of `test_hosts.py` share a run of 20 s, in which two hubs are killed. That run made no version. Its sites were busy for 6% of the time, and the lab reported that it had stalled itself.
  We take that for starvation, but its logs were gone before we read them. The tests are unchanged.
