# History, and going back

## The problem

Hubs kept two checkpoints and served only the newest version. After one bad hour, the way back was an export that somebody
had thought of, and a new run without its momentum.

## What to keep

| Option | |
|---|---|
| Every step since version 0 | At 1.2 bits, 53 steps are as large as a checkpoint, and going back means replaying them all |
| Each hub thins its own checkpoints | Hubs would keep different versions, so none could mend another's, and no majority would hold any |
| **The ledger names the kept versions** | Hubs write the same checkpoints anyway, so keeping one is not deleting it: no write, and no wide-area bytes |

The leader records a kept version's digest once a majority reports the same one. Thinning drops the version whose loss leaves
the smallest gap for its age. Over 600,000 versions, of ten kept ones each is at most 5.5 times as old as the next.
That needs no state but the list, so a new leader goes on as the old one would have.

## How to go back

| Option | |
|---|---|
| Cut the ledger | It breaks P1 and P4, and every delta's verdict |
| A step that subtracts the difference | A whole fp32 model over the wide area, and it can't set the momentum |
| Copy the kept checkpoint to a new name | A write of 8 bytes a value before the version counts |
| **An entry whose payload is the kept checkpoint** | A majority holds it already, so only the ledger's entry is new |

A separate epoch in every message was the first design. The restore's own version number does the same work: a delta whose base
is below it is refused, and a site that sees it rise resets. So `newest_seen` and every other comparison of versions stay as they were,
and [a history's identity](one-history.md) is not touched by a restore.

With 10M values, three hubs on loopback and a period of 3 s, `headwater restore` returned in 0.5 to 1.0 s, and all hubs served the version
within 1.5 s (5 tries, on an overloaded machine, with the checkpoint in the page cache).

`progress` could have gone back with the weights. Loops use it to end, and schedulers only step forward, so it rises, and the
undone steps are given beside it.

## A wish is prepared before the ledger hears of it

The ledger can't take an entry back, so the hub that is asked first makes sure of the version: its stripes keep what rebuilds a pin, and read
a restore's checkpoint back. [The bugs](bugs/pin-loses-race.md) [behind this](bugs/restore-of-rotten-version.md) have the cases.

| Option | |
|---|---|
| Every voter reads the checkpoint before its vote | Versions wait for those reads, and a restarted voter would take its own vote for lost. It was tried, and worked |
| The leader checks that a majority can rebuild a pin | Its reports are a round trip old, which is the race itself |
| **The asked hub alone, before it reports the wish** | Nothing waits but the command. One good copy is enough, since the others mend theirs from it |

## What it costs

`smoke.toml` with 1M values, 45 s and a checkpoint every 4 versions, twice with `history = 0` and twice with 8, all at once on a busy machine: 253 and 256
versions without, and 256 and 257 with. The busiest hub took 32.2 s of CPU without, and 32.7 and 32.2 s with. Its disk grew from 26 to 74 MB.
So any cost in time is within the noise of about 1%. The main job itself was not run both ways.
