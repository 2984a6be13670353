# No version is ever infinite

## The problem

Updates were checked one by one. A run of large but finite ones, times the outer rate and momentum, could still overflow. The
version was then acknowledged, so every hub and every restart had it for good.

## Options

| Option | |
|---|---|
| Each replica computes the version before it votes | Exact, but a pass over the model joins every commit, and the steps that fail have been mixed already, so good regions' work goes with them |
| Clamp the weights when a step is applied | Finite, but a ruined model is acknowledged in silence, and old ledgers would replay differently |
| The leader scales the shares down | It sees only norms, and one value can be huge in a delta whose norm is not |
| **Each region checks its own delta** | A step is a mean of deltas, so it is sound if each of them is |

A region assumes that the whole run follows its delta for S + 2 versions, at the outer optimizer's full gain, and requires every
weight to stay within half the limit. A delta whose root mean square times that reach is under 1 passes on its norm, which is known
anyway, so a healthy run pays nothing.

A delta that fails is `refused_diverged`. The region drops its unjudged work, and starts again from the newest version.

## What it costs

The bound is cautious. Once weights are near the limit, a large delta that would have been harmless is refused too. Such a model
is lost already, and [a restore](history.md) is the remedy.
