# Some recoveries were slow (partly explained)

**Found by** single runs of benchmarks: [57 s until work counted in full](../warm-spares.md) after a head's loss, [18 to 28 s for a cold spare](../aging.md) in an old run, and several stalls [at 13B values](../thirteen-billion.md).

**The 57 s go with starved cores.** In that run, sites were busy for only 0.79 of the time. We ran `bench/run recovery lose-head` on four cores, once nearly alone and once beside two other cases. Times are seconds.

| Run | Sites were busy | No rounds | Work counts | In full |
|---|---|---|---|---|
| Nearly alone | Over 0.97 | 4.0 | 12.4 | 17.3 |
| Beside two others | 0.30 | 10.7 | 15.8 | 80.4 |

The first met every goal. In the second, the other regions also went 5.5 s without a round. The two other cases were as starved, and their work never counted in full again. No run broke a promise.
So no slower build is needed to explain it, though each figure is one run.

**Still not explained.**

- The cold spare. We first blamed crowded cores when `bench/run aging` printed no row in five minutes. In fact the benchmark was broken: [the roll call](../roll-call.md) waited for its five regions that never run. It now vouches for its disks.
  With 2 stripes, the spare's work counted after 9.4 s at 100 versions, and after 19.3 s at 600,000, each as the last of four faults. As an old run's first fault it took 9.9 s. So age alone isn't the cause, but each figure is one run.
  Left to try: trace the fourth fault, whose 10 s more are as long as the chapters' wait for a verdict.
- At 13B values: 34 s without a version, a busy hub that showed few versions, machines that went unheard during a gift, and 66 to 102 s for 128 ranks to join. Even a pilot needs 120 GB, so none was run again.
  A gift is now [one stripe's](../kept-rounds.md), which shortens the transfer during which machines went unheard.

**Test.** None, since these depend on the machine.
