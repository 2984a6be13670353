# An honest jump of a run's only site was held back

**Found by** an independent test. A run's only site made its batch 16 times as large, and its steps took twice as long.

**How it showed.** The hub booked 154,000 of the site's 1,690,000 tokens, and `status` named the site. A schedule by tokens would run long.
With three or six sites that all jumped, 99% or more was booked. So was all of a batch of 20 times that took 20 times as long.

**Cause.** [The `Meter`](../miscounts.md) believed a jump of over 10 times only if the site's peers vouched for it, or its tokens a second grew at most 5 times. Here they grew 8 times.
That was stricter than the rule for smaller jumps: a batch of 10 times, in steps that take no longer, has always counted.

**Fix.** A site with no peer may speed up 10 times, whatever its batch does. It takes nobody's share, and no miscount can move the schedule faster than one could before.
`MeterTest.AnOnlySitesJumpCountsIfItsStepsTakeLonger` has the case, and then a miscount of 16 times, which is still held back.

**What can't be fixed.** A batch of 16 times whose steps take less than 1.6 times as long gives the hub the same counts and times as a miscount of 16 times.
Believing both would let a miscount of 128 times end a run of 1,000 steps within 8. Two other signs were considered, and not built:

| Sign | Why not |
|---|---|
| Updates become smaller | Only under SGD. Adam's updates keep their size |
| The loss scatters 16 times less | It needs a reported loss, and dozens of updates to be sure, whose tokens are booked by then |

`status` names such a site at once, and a cap ends the holding back.

**Ended** in 0.5.0. A site with no peer is now believed in the middle of its loop, as [the recipe's entry](../recipe.md#tokens) explains.
