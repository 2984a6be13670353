# What a delta left took the share of the next

The cause is gone, and this page's fix with it: [a codec no longer holds work back](../residuals.md).

**Found by** running the test of [a clean stop](stop-drops-residuals.md) again after its fix. The stopped hub's deltas were all in the export 0.99 to 1.01 times, but that was off by
1.8 typical deltas, in 3 of 3 runs. Without the restart it was off by 0.1. After a cut of 20 s, that region's next deltas were held 0.83 to 0.86 times.

**Cause.** A region's rest stays in A and leaves with its next delta, which the leader weighs only afterwards. Shares went from a third to a half and back while the hub was
away, and one region's last delta was alone in its version and got 1. So its rest counted three times.

The cut had a second cause. A closing delta got the last delta's share, discount included, and then the discount for its own age: 0.007 where 0.05 was due.

**Fix.** A stripe remembers each rest, at 8 bits, until the ledger has both shares, and adds the difference to A (`global/stripe/arrears.h`). That payment gets an unknown share too, so it is
remembered in the same way. A closing delta's share is known beforehand, so it pays all. It is discounted only for the age that it has gained since the last delta. With steady shares nothing changes.

| Other option | Why not |
|---|---|
| Keep the rest in the model's units, and divide it by the expected share | Reasoned. A wrong guess feeds the next rest, and at 0.25 bits the codec passes on 0.81 of what it is fed. After a limited delta the quotient also looks like a spike. So a payment is bounded by what the last seal sent |
| Send the difference to the owners | It costs 4 bits a value from every region at each change of share |
| Use the 4-bit copy that is kept for a crash | It leaves a ninth of the error, or a quarter with heavy tails |

**Result.** The restart is off by 0.17 to 0.18 typical deltas. After the cut, deltas are held 0.98 to 1.01 times once the hub has caught up. That export was still off by one typical delta, for
[another reason](cut-discounts-applied-work.md).

**Losses.** The example's GPT through three real hubs at 1.2 bits, for 600 steps on a busy machine:

| | Before | After |
|---|---|---|
| Steady | 1.974, 1.978, 1.986, 1.996 | 1.927, 1.981, 1.999, 2.007 |
| Sites pause in turn, so that a sixth of the shares are new | 1.952, 1.959, 1.961, 1.972 | 1.921, 1.934, 1.964, 1.965 |

In virtual time, with a copy of this arithmetic, each region's share was multiplied by 0.3, 1 or 2 at random. These are means of three seeds, before and after.

| Shares change | `window` | `transformer` | `curves` |
|---|---|---|---|
| Every 5 versions, 1.2 bits | 1.993, 1.993 | 1.882, 1.880 | 1.4e-4, 1.4e-4 |
| Every version, 1.2 bits | 1.989, 1.990 | 1.883, 1.887 | 1.5e-4, 1.7e-4 |
| Every 5 versions, 0.4 bits | 2.071, 2.068 | 1.972, 1.964 | 2.0e-3, 3.1e-3 |

So being exact gains no loss, and with wild shares it costs a job with little noise some. Sites have by then undone part of the error themselves.

**A check had to change.** The lab's replay let what is held back have the factor, share times gain, of any later delta of its region. But it gets its own share and a later version's gain. `chaos --seed 12` once held a delta
0.41 times for 0.305, where the region's share then fell and the next two versions' gains were 1.31 and 1.44 times its own. The replay now allows that, and no longer the factor of a later process's delta.

**Tests.** `test_the_rest_of_a_delta_keeps_its_share_when_its_region_gets_a_larger_one`, and `tests/stripe/arrears_test.cc`.

**Cost.** Only below 8 bits: 3 bytes of memory a value, and up to 3 more while shares change, with half of that in the runtime folder. A seal makes two more passes of the block codec, or about seven while shares change.
A hub whose share has lately changed takes one more version to stop.
