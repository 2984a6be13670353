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

## The fixes of 0.3.0

[The dithered codec](dither.md), [verdicts](only-a-verdict-confirms.md), [snapshots of buffers](buffers-are-snapshots.md) and the meter of sites' counts were timed together, in turn with 0.2.0, on seeds 31 to 33.
The limit was 3% more time.

| Commit | Seconds to the target | Busy | A hub's memory | Core-seconds that the host withheld |
|---|---|---|---|---|
| 2d58fcf | 109.1, 113.2, 111.1 | 0.972, 0.965, 0.973 | 646 to 655 MB | 61, 147, 1 |
| 8ed1b97 | 114.3, 111.0, 110.2 | 0.949, 0.976, 0.976 | 678 to 688 MB | 440, 2, 1 |

The medians are equal, and every promise held. Each commit's slowest run is the one in which the host withheld the most. We expected a hub to need less memory without
the arrears and the residuals' copies, but it needs 4% more. The likely cause is that a region's rest is now kept apart from its work, which wasn't checked.

An earlier comparison, of a084b7d on seeds 21 to 23, gave no times. Its host withheld about half of the CPU, so sites were busy for 0.43 to 0.80 of the time, and no run of either commit reached the target in 135 s.
All six runs kept the promises.

On seeds 181 to 183, the code of 0.3.0 (e2435d2) took 105, 104 and 105 s, in turn with 113, 111 and 111 s for 0.2.0.

## The fixes after 0.3.0

Hubs now compute each version twice, and sites make one more pass over each update. Commit 315192df took turns with 0.3.0 on an otherwise idle machine of 32 cores, with `bench/run main-job plain --seeds N`.

| Seconds to the target | Seed 201 | Seed 202 | Seed 203 |
|---|---|---|---|
| 0.3.0, f12d6084 | 103.5 | 107.3 | 103.6 |
| 315192df | 100.9 | 106.2 | 103.7 |

No run broke a promise. Sites were busy for 0.970 to 0.973 of the time before, and 0.967 to 0.973 after. So this job shows no cost. Its model has only 10M values, and
[the second computation](bugs/memory-error-is-served.md) takes a hub of 100M values from about 0.71 to 1.06 s of CPU for each version. The target is judged on running versions, so it doesn't show the closing version's higher loss.

Later fixes added a sample of each step, credit for long messages, and the run's count in each verdict. Two commits took turns in the same way:

| Seconds to the target | Seed 201 | Seed 202 | Seed 203 |
|---|---|---|---|
| 0e3087e1 | 105.4 | 102.2 | 102.5 |
| 8f8e4252 | 101.3 | 103.5 | 102.3 |

No run broke a promise, and they show no cost. The first run waited 62 s for the host's cores in all, and the others under 2 s, so the first pair shows no gain either.

The last change to the C++ of 0.4.0 came before 2406a822, which took turns with 0.3.0 in the same way:

| Seconds to the target | Seed 201 | Seed 202 | Seed 203 |
|---|---|---|---|
| 0.3.0, f12d6084 | 104.9 | 102.3 | 101.0 |
| 2406a822 | 102.9 | 102.9 | 101.4 |

No run broke a promise, and sites were busy for 0.976 to 0.981 of the time. The medians differ by 0.6%, which is inside the release's range. The hubs used more CPU on every seed: 120 to 123 s, against 110 to 118.

The last fixes changed when work is limited or capped. `scenarios/gpt.toml` trains a transformer on 12 sites. It ended at a loss of 1.6221 before them, at 3180de6e, and at 1.6211 after. That is one run each, with no faulty site.
