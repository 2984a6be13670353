# Sliced combining, and cutting before the pieces arrive

## Problem

Each region sends slice *j* of its delta to the hub that owns *j*, which averages and broadcasts it.
Each link then carries 2 (R-1)/R of a delta each way, which is the all-reduce bound: 9.4 s for
Halvard at 4.125 bits, against 38 s through one central tier. The question was how to keep the links
that busy when the set of deltas in a version has to be agreed, and regions can die.

## Options

The figures in this table are calculated, for 8 regions. D is the time that one delta takes on a link.

| | Normal period | One link at half rate | A region dies mid-version |
|---|---|---|---|
| A. Scatter; cut what every owner holds; broadcast; commit | 1.75 D + skew + 3 round trips | 4 D: its uplink and downlink take turns | Only its shards are sent again |
| B. As A, and overlap the next scatter with the broadcast | 1.75 D | 2 D | As A |
| C. Cut from the headers; owners combine and broadcast shard by shard | 1.75 D + 3 round trips | 2 D | The broadcast starts again |
| D. As C, and seal the next delta just before the links would drain | 1.75 D | 2 D | As C |

A was the starting design. B reaches the bound, but only by sealing a delta half a period before it
needs to, so all work is half a period staler. C and D have no such wait. Their price is up to half a
period of wasted broadcast when a region dies, about 120 times in a run of several hundred thousand
versions. We built D, with A's rule kept for a hub that has held up a version: its deltas are cut
only once every owner holds them, so a bad link can't stall the others twice.

## What follows from D

- **A step is named by its cut, not by its slices' digests.** Each shard is combined at most once for
  a cut, by one process, so (cut, shard) means one run of bytes and any holder can serve it. The
  manifest then needs one digest, not one for each shard. A restarted owner forces a new cut.
- **The owner's residual advances at once**, since the next version is combined before this one is
  chosen. The change is remembered and taken back if the step loses.
- **The region's residual is just what the codec leaves in A.** That saves a vector, and the region's
  prediction then includes the work that it hasn't been able to send yet.
- **Ledger entries and versions are counted apart.** Grants and refusals need entries of their own.
  If each made a version, eight hubs starting up would use up the staleness bound with no work done.
- **Hubs seal on their own evidence**, when the previous step is about to finish arriving. That is
  paced by the slowest contributor, so regions line up without a round trip to the leader.
- **Reports and agendas carry whole state** and are repeated, and parcels are asked for again when
  their sender goes quiet. No message has to arrive, so a reconnection needs no protocol.

## Measured

`scenarios/pace.toml`, on a busy machine: a period of 11.7 s at 4 bits (bound 9.4 s) and 2.7 s at
1 bit (bound 2.3 s). The difference is mostly TLS, TCP and IP headers, ACKs and the pacer's margin.

With and without the overlap, at 1.2 bits (`--set promises.max_staleness=2` turns it off): 3.2 s against
3.9 s, where the bound is 2.7 s. Median freshness was about the same, 6.7 s against 6.4 s, so the overlap
buys a fifth more versions and not fresher ones.

## Using slices before they are chosen

Streaming has a second use. A shard's slice reaches every hub, on average, half a period and a commit
before its version is chosen. Staggered fragments would turn that into earlier versions, at the price
of several ledger entries a pass, receipts that name several deltas, and a staleness bound counted in
passes. But the model that sites train from is only a prediction anyway, so a hub can put the slice into
that at once and leave versions whole. In the study this gained 0.06 of loss, and four fragments 0.007
more ([update rule](update-rule.md)). We built the preview and not the fragments.

## What went wrong

- The first plan was dealt when only the leader had loaded version 0, and hysteresis kept it until
  the next cut. The leader owned every shard, and the first version took 50 s. A much faster plan now
  replaces the current one at any time.
- A hub that came back 8 versions behind was still behind 23 s later, in a run of 3 regions. The
  senders' reserved share wasn't the limit: its own link was, as new steps alone fill two thirds of
  it. The beat now slows by the share of hubs that are catching up.
- Catch-up chose the cheapest checkpoint again every half second. With frequent checkpoints the newest
  always looked cheapest, and a 0.2 MB fetch took 29 s. It now finishes the one that it began.
- A rebase first kept a small part of the region's drift, as the starting design said. The outside
  checker found those bytes in the model under a verdict of "refused". It now keeps nothing.
- A hub that no cut waited for never reached its moment to seal, and a slow region's deltas were all one
  version too stale. Neither breaks safety, and both lose all of a region's work. Such a hub now seals
  whenever it can, and a cut waits when it is the last that could hold a region's work.
