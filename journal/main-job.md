# The main job and its target

## The job

Halvard trains 13B parameters on 96 sites in 8 regions for three weeks. Each region has one 10 Gbps
link, each way, for all its wide-area traffic. The number that matters is the wall-clock time until
an acknowledged version reaches a target validation loss, and it counts only if the WAN budget and
every promise held.

We can't run that, so `scenarios/halvard.toml` runs a real 10M-parameter language model on 96
processes, with links scaled by the same factor as the model (7.7 Mbit/s) and steps padded to 400 ms.
A version then takes the same seconds, and holds the same number of steps, as Halvard's would.

What the scaling hides, and where it is measured instead:

| Hidden | Why | Measured in |
|---|---|---|
| What loss does to TCP at 10 Gbps | A thin link fills with a small window | [transport](transport.md) |
| The cost of a pass over 13B values | The stand-in's passes take milliseconds | [client](client.md), [codec](codec.md) |
| How a large transformer takes to stale, sparse steps | The stand-in is small | [update rule](update-rule.md) |

## Why time to a loss, and not a throughput

Each simpler figure can be won by a worse system. Busy share is 1.0 for sites that never talk.
Versions a second rise as deltas get emptier. Loss at equal steps ignores the waiting. We report all
of them, because they say where time went, but only the time to the target decides between designs.
