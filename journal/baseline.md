# The baseline and the target loss

The baseline is commit `2b779bfca85c4e16791eafb0599d750c0d2c343c`. It is the first whole system, on
the starting design's constants: 4 bits, a round every 4 steps, eta about 0.47, mu 0.9, beta 0.7. From it
on, the stand-in's model, corpus, batch and validation set are frozen.

`bench/time-to-loss --set seed=N --set duration_s=495`, on an otherwise idle machine of 32 AMD EPYC cores:

| Seed | Loss at 480 s | Busy | Goodput | Period p50 / p99 | Peak share of the budget | Queue delay p99 |
|---|---|---|---|---|---|---|
| 1 | 1.8288 | 0.985 | 0.985 | 10.8 / 11.1 s | 0.987 | 75 ms |
| 2 | 1.8286 | 0.989 | 0.989 | 10.8 / 11.2 s | 0.986 | 80 ms |
| 3 | 1.8306 | 0.988 | 0.988 | 10.8 / 11.7 s | 0.987 | 75 ms |

**The target loss is their median, 1.8288.** The loss was still falling there, and reached 1.822 by the
last version. The adaptive beat didn't stretch: a run of 120 s with `beat = "fastest"` had the same period.

The baseline is not a straw man, but nor is it tuned. Its pipeline already kept the links full, and its
inner learning rate was swept for it ([stand-in](stand-in.md)). Its outer constants came from a study on
other models, and turned out to be near the edge of stability here ([update rule](update-rule.md)).
