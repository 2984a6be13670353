# Why agreement is our own, and what checking it found

## The problem

A version must survive a replica that comes back with an old disk, which looks valid. The design study
tried two libraries on three members: stop C, commit on A and B, and bring B back on an older disk beside C.

| From the design study | etcd 3.4.23 | libraft 0.15 |
|---|---|---|
| B old | The write was lost, and new ones accepted (3 of 3 runs) | The same |
| B old or empty, leader alive | Panics, or refuses every start | Catches up |

A wrapper would have needed the whole recovery protocol anyway. Votes must also wait for a payload that
travels outside the log, which neither offers. So agreement is Multi-Paxos with one open manifest.

## Where it departs from the first design

- **Empty disks, once everyone has answered.** The first rule gave an empty disk no weight and still
  doubted r of the others. Then a power cut that destroys one disk of three stops the run for ever, with
  every machine up and only r disks lost. Now, when all N have answered, empty disks are set against r.
  Without this, 11 of the simulator's first 66 seeds never progress. The price: one empty and one old disk
  among three, which is beyond r, can now lose a version where it used to wait for ever.
- **Doubtful replies must overlap in time.** r bounds the bad disks at one instant, but a slow recovery
  could gather replies from more than r that went bad in turn. A reply from a new process now restarts the
  round, which costs a round trip after a restart of everything. This is reasoned only: it needs five
  replicas and three restarts, which is past what the model can search.
- **Voting comes before serving.** A manifest found only as a vote may have been chosen and shown. A hub that
  served as soon as it could vote showed an older ledger in 10 of 1,757 seeds.
- **Inherit as little as possible.** Taking the highest vote among all replies can wait for ever on a payload
  that nobody has. Leader and recovery use the quorum that inherits least, and a leader gives up its ballot
  after 10 s on one manifest. Without that limit, 10 of 782 seeds never progress.
- **The same-boot counter covers the ledger too.** Otherwise a copy taken between a vote and its append would
  pass as current.

Sending votes to every hub would save half a round trip for each version. It was not tried: it is
all-to-all, and a version takes seconds.

## The model

`spec/check.sh holds` searched each of these in full, with no error.

| Replicas | Ballots | Restarts | States |
|---|---|---|---|
| 3 | 2 | 1 | 126,003 |
| 3 | 1 | 2 | 969,841 |
| 3 | 2 | 2 | 29,829,160 |
| 3, wipes only and any number of them | 1 | 2 | 519,535 |
| 3 | 4 | 0 | 56,399 |
| 2 | 2 | 3 | 3,609,443 |
| 4 | 2 | 1 | 2,475,783 |
| 5 | 1 | 1 | 347,303 |

Each of its eight switches makes it fail. It found no fault in the rules. Its one false alarm came from
scratch variables that Spin doesn't restore when it backtracks.

## What the simulator found

`headwater-sim --kind agreement --seeds 1..1000000` ran once, with no failure, in 80 CPU-minutes. Whole hubs
cost about eight times as much a seed, and have not run a million. Their longest run was 40,000 seeds, with
four failures to progress. After the fixes below, 8,000 ran with none.

No seed has broken a safety promise. Whole hubs failed to progress in these ways, all since fixed:

| Failure | Seen in | Fix |
|---|---|---|
| A lone replica is its own majority, so it outran its link and the other hubs never caught up. | 9 of 500 seeds | It slows while any hub is behind. |
| Two dead peers took turns being asked for a fetch's last shard, which stopped a bare majority. | 2 of 3,000 | Peers that failed most lately are asked last. |
| A hub abandoned each checkpoint that it was fetching for the next one. | 4 of 10,000 | It finishes the one that it began. |
| A hub that no cut waited for never reached its moment to seal, so all its work was refused. | 2 of 10,000 | It seals off the beat. |
| Penalties for holding up a cut grew to minutes, and fell on the wrong hubs. | 1 of 10,000 | Shorter penalties. |
| The fix for checkpoints took hold only once a shard had come, and shards queued behind older requests. | 6 of about 15,000 | It keeps to its choice after 3 s, shard or not. |
| Peers that lacked a shard took turns being asked, so the one that held it never was. | 1 of about 15,000 | They too are asked last. |
| An off-beat hub's delta was always stale by the time that every owner held it. | 2 of 40,000 | The last cut that could take it waits for it. |
| On a thin link, a lost request for a shard was waited for over a minute. | 1 of 40,000 | The wait is bounded. |
| After a restart of everything, recovery waited for the payload of a manifest that was never chosen, and whose copies had all been damaged. | 1 of 10,000 | A disk that lost its vote's payload counts as empty. |

One of the 40,000 failed for want of bandwidth alone: seven hubs each needed a checkpoint from a lone
replica, which takes its link longer than the 90 s allowed. Such seeds can recur. The check on kept payloads
once flagged some that a lease rightly kept, so it now waits for leases to end.

The simulator notices each of the 21 edits in `tests/sim/mutants.toml`. It missed one more in 50,000 seeds: a
leader that confirms itself to a restarted hub without asking a majority. A unit test catches that one.

Some rules are needed very rarely. Without crash vectors, 10 of 9,406 seeds fail, so the 3,000 seeds that
`ctest` runs only just notice it. The model does so in 783 states.
