# What the fixes cost the main job

Some of [the fixes](bugs/README.md) add work to every version: a check of the model's memory, the codec's second frame, and a copy of what the codecs hold back.
So we timed the main job against commit 7ea7546, which has none of them. The two commits took turns on an otherwise idle machine of 32 cores, with
`bench/time-to-loss --stop-at-loss --set seed=N` for seeds 1 to 3.

| Commit | Seconds to the target | Busy |
|---|---|---|
| 7ea7546 | 109.3, 110.1, 112.7 | 0.978, 0.972, 0.972 |
| 5a3ce0a, with the arithmetic of format 3 | 109.0, 109.3, 113.0 | 0.968, 0.967, 0.970 |
| 7ea7546, on another machine | 121.7, 111.6, 111.6 | 0.924, 0.962, 0.974 |
| e22e705, also with the second frame, the copies and the rule for outages | 114.6, 110.8, 112.0 | 0.954, 0.967, 0.975 |
| 7ea7546, on a third machine | 108.2, 108.2, 109.0 | 0.981, 0.979, 0.982 |
| ee0b834, also with the rest of that first batch | 113.0, 108.6, 114.8 | 0.960, 0.978, 0.967 |

The host kept the run of 121.7 s waiting for its cores. The first two comparisons show no difference. In the last, the fixes cost 4% by the median, for a cause that wasn't traced. No run with faults was timed.

A second batch was timed in the same way against b40d10c, which has the code of ee0b834.

| Commit | Seconds to the target | Busy | A hub's memory |
|---|---|---|---|
| b40d10c | 109.1, 110.6, 111.4 | 0.974, 0.971, 0.976 | 608 to 619 MB |
| 81e08f3, in which [a delta's rest keeps its share](bugs/rest-takes-the-next-share.md) | 112.0, 110.4, 111.9 | 0.970, 0.973, 0.972 | 649 to 653 MB |
| b40d10c, on another machine | 112.4, 109.7, 113.8 | 0.966, 0.972, 0.974 | 611 to 634 MB |
| 4bac219, with all of them | 111.7, 111.2, 113.5 | 0.967, 0.970, 0.969 | 646 to 648 MB |
