# Getting a returning hub's work into a version

## Problem

In `halvard-faults.toml` at full size, the region that was cut off for 90 s needed 96 s more to have work
in a version, and the run's goodput was 0.934. A hub 8 versions behind had needed 19 s for 8 s of link time.

We suspected the fetcher's windows, and the 15% of a sender's link that catch-up is given. Both guesses
were wrong: the emulator's counters showed the returning hub's link 96% full throughout. A trace of a hub
that had been down for 16 s (2M values, 1.54 Mbit/s; back after 29 s) showed where the time went.

| Cause | Evidence |
|---|---|
| New steps took 38% of its link | The beat slowed to only 4.8 s, and only from the third version on |
| It received the newest steps before the oldest | Those are of no use until all earlier ones are in, so its version stayed 3 to 5 behind and then jumped |
| Its work was fresh enough long before it was taken | A hub that was not current never sealed. Five deltas in a row were withdrawn; the last three had begun within S |
| It became an owner while still two steps behind | Full pace resumed, and left it no room for those |

## Options

Seconds until it is back, one run each (`bench/run faults cut-off`).

| | Cut for 25 s | Cut for 90 s |
|---|---|---|
| Before | not run | over 70, when the run ended; 96 at full size |
| A. Double the period; wait for its work at its last chance, and let it seal at once for that; current only with every step | 36.8 | 82.2 |
| B. Double the period as soon as it is seen; no live slices while it is too stale to contribute; every cut waits up to a period for its fresh work | 22.8 | 74.2 |
| B, with a fetch window that follows each peer's delay | 22.3 | 69.0 |

A failed at the edge of S. A delta that missed one cut waited for the next, and the one that had begun
behind it, on the same old version, was then too stale. A hub that is catching up has no slack, so under
B the cut waits for it every time. B keeps A's rule for becoming current.

Not built:

- A slower beat still. By calculation, three times the period saves 8 s more after a cut of 90 s, and
  makes all other regions' work staler for a minute.
- Sending the sum of the missed steps, coded once. It would be a few steps' bytes for any absence, but the
  region would train from a model that is not a version, and the hub needs the exact steps anyway to vote.

What remains is mostly link time: 26 missed steps are 40 s of the link.

## A bug that B uncovered

The simulator failed 11 of 828 seeds at once. Any answer from a peer renewed the fetcher's patience with
it. Once a hub fetched new steps too, their steady arrival hid a lost request for an old one for ever. An
answer now counts only if nothing older is owed, and 6,000 seeds passed.

## Losing the leader

A new leader dealt shards afresh, so nearly all pieces were sent again, and it waited 0.8 s for the dead
leader's report. It now starts from the last plan, and goes on when all hubs but one have reported. Before,
two of four leader kills delayed a version by 5.4 and 6.1 s. Since, the worst of 57 is 4.7 s.

## Small vectors

A 300K model's period was 1.7 s where its bytes needed 0.7 s. A parcel costs about 175 bytes on the wire,
as much as one of its 256 shards held. Vectors under 4M values now get fewer shards, down to 64, and that
period is 1.1 s.

## Many laggards and one holder

When one hub alone held the newest version, it once took over 20 s to spread. Every laggard asked for
shard 0 first, so none ever had a shard that another lacked. Now each begins at an offset of its own,
and asks a peer that is fetching too for that peer's range. With seven laggards
(`tests/stripe/fetching_test.cc`), in units of the time that one link needs for the payload:

| | Time |
|---|---|
| All from shard 0 | 4.2 |
| Own offsets | 1.9 |
| The bound | 1 |
