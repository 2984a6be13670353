# Stopping a hub without loss

**The problem.** SIGTERM was a tidy crash. The open delta was lost with updates that already had receipts, cuts
waited 1.8 s for the hub's silence, and a stopped leader cost an election on top.

Three rolling restarts of each kind, on loopback with a beat of 0.3 s, on a heavily loaded machine:

| | Receipted deltas lost, 1 and 2 stripes | Longest gap between versions |
|---|---|---|
| `--stop-s 0`, much as before | 5 of 156, 11 of 309 | 0.66 s |
| Leaving first | 0 of 195, 0 of 391 | 0.45 s |

The gaps differ little here, because each process was started again at once, and the leader learns of a restart
sooner than of a silence. The gain that this shows is the lost work.

## Handing over

| Option | |
|---|---|
| Resign, and let the others elect | Saves only the 1.25 s of silence, and leaves no leader if the election fails |
| Pass the ballot itself on | Saves a round trip, but changes the safety rules |
| **Invite one replica to skip the pre-vote** | Chosen. Any replica may take a higher ballot at any time, so safety is untouched. The old leader goes on until it sees that ballot, so a lost invitation costs nothing |

A new ballot abandons open cuts, and with two in flight there always is one. So a leaving leader first stops cutting
and finishes those. Its own last delta is judged under its successor.

## Who says when a hub may go

A hub that judged this alone would leave while a cut that it hadn't heard of yet needed its shards. And when all are
stopped at once, the first to finish would take away the majority that the others need. So the leader releases each,
in its agenda.

## Draining

Holding the region's passes would have been one line, but leaves each site's update staged and unreceipted, and a
restart drops those. Not *calling* sites leaves the work in their own weights, where a restart of the hub can't reach
it. Sites that are leaving are still called in a drain, or `leave` would hang.

A drain in the ledger would survive restarts, but needs a majority to begin and to end, and a forgotten one would
make a healthy start look hung. It is kept in memory, and `drain` repeats itself until all hubs are at rest.

## Checks

The simulator stops and drains hubs among its other faults, and hands over at random moments in the agreement runs.
With no faults, it stops one, some or all hubs at once, and each must end within 60 s with all its work judged.

## A mistake

A limit on a site's frames, added with this change, was set to exactly 4 bytes for each value of a chunk. Each run
adds a byte, so no model over 262,144 values could start. The new tests all used 20,000 values, and the regional
tests, which caught it, were run only after it had landed.

## The last version on every disk

On a busy machine, `restripe` once refused a disk of a drained run. The site had left after the drain, which made one more version, and all hubs were
stopped a moment later. One ended when its work was judged, with two of its three stripes still lacking that version.

Now, when all hubs stop, none goes until each that keeps up has applied the newest version. The first try did this whenever no majority
stayed. It failed 7 of 1,300 seeds of the simulator: a hub that stays goes on making versions, so those that leave are never all level.
