# Thousands of ranks at one head

## The problem

A region of 12 sites with 128 ranks each has 1,536 clients, and the next size has 12,288. Smaller runs suggested that the head would need 0.5 s
of each 0.8 s round. And in one run on saturated cores, 1,536 ranks on 4 stripes never settled.

`bench/run ranks` runs a real hub and real clients, with one process for each site. Each rank holds a part of every tensor, so it needs every stripe.
All figures here are single runs on four cores, which the hub shared with all clients and with compilers. The cores were saturated and their caches cold.

## What a round costs the head

Under FSDP each rank cost four frames for each stripe and round: an order and a report for its upload, and the same for its model. That is 197,000 frames
for 4,096 ranks on 12 stripes (calculated), all on the one thread that links the hub's machines.

| CPU s for a round of 12 x 128 ranks on 4 stripes | Head's thread | Sockets' threads | Links and the rest | Sum |
|---|---|---|---|---|
| At first | Not apart | | | 1.08 |
| The head has a thread and an inbox | 0.243 | 0.748 | 0.200 | 1.19 |
| One order and one report for a site | 0.120 | 0.513 | 0.044 | 0.68 |

With the walks below gone too, 6 x 256 ranks cost the thread 0.125 s. The machine was then so full that a round took 1.6 s, with twice the heartbeats, so that change's own gain is not known.
The goal is 0.16 s. **For 4,096 ranks it is not shown,** since they never reached a round on these cores. In proportion they would take 0.3 s.

- **The inbox gains nothing on four cores.** Before it, whichever socket's thread had a message ran the head's logic, under one lock, so that cost had no thread to be measured by.
  It is meant to keep a large machine's threads from queueing for that lock, which we have not measured. A hub of up to 256 connections doesn't use it.
- **Uploads are reported for the site,** since nothing comes of an update until all its parts are in. Models are reported in batches that wait at most 5 ms.
  One report for the site would let a rank that has left hold up the others' next model.
- **Walks over all ranks** were then 40% of the thread, nearly all in cache misses. The roster now knows the earliest time at which a rank can be silent,
  and the feed knows when all have the newest model. Each offer also searched all ranks' steps, which was quadratic.

## A herd that never settles

With 3,840 ranks starting at once, no site was complete after 60 s. A port holds 256 unfinished handshakes, and each further caller pushed out an earlier one.
That rule is meant for a flood of strangers, but a herd then spends the hub's CPU on handshakes that never end.

| Option | Trouble |
|---|---|
| More places | Strangers could take more memory, and a larger herd has the same problem |
| Never push one out | A flood would fill the kernel's backlog, and shut everybody out |
| **Wait for a place, for as long as accepted peers have earned** | Chosen. Each earns 20 ms, up to 1 s, so a flood holds the door for 1 s at most |

1,408 ranks trained after 27 s at first, 19 s with this, and 17 s with backoff and the orders above. This change alone did not get 3,840 ranks in within 60 s.
With the others, all 15,360 connections were up after 59 s and no site was removed, but no round followed in the next 20 s. In a profile of such a start, the clients took 60% of the four cores.

## A site's join

128 ranks joined a model of 200M values, or 0.8 GB, in 5.9 s. On a fuller machine, 400M values took 18 s. At the 1.3 ns a byte that `plan` allows a hub,
0.8 GB need 1 s of its CPU. We have no profile of the rest, so **the worst cause of the 66 to 102 s at 13B is not found.**

We guessed that fast ranks make the hub drop a portion's copy before slow ranks have it, and made a site's ranks move on together. That was wrong, or small.
Two real joins made 31 copies either way, and the later one took 23 s in place of 18. Simulated ranks of very uneven speed needed 16 copies in place of 17. We took it out.

## 400B values on 48 sites of 256 ranks

| Limit | What that size needs | How we know |
|---|---|---|
| 2^40 values and 100,000 tensors | 48,828 experts' matrices of 2,048 x 4,096 | `crowd_test.cc` lays them out on 64 stripes |
| 64 stripes | Machines of 330 GB. With 256 GB, `plan` says that none will do | Calculated. Stored epochs count in steps of 128 machines, so we left the limit |
| 256 shards | A checkpoint's shard has 12.5 GB. Files and the mesh count bytes in 64 bits, and an item may have 64 GiB | Read, not run |
| 16,000 connections to a machine | 12,288, and a limit of about 17,000 descriptors. The package sets 65,536 | Read. `plan --ranks` refuses more ranks |
| A hello of 16 MiB, with 2^24 ranges | About 5 MB, and 1.6M ranges with experts split 64 ways | Calculated |
| The head's memory | Until the hub had a model, each rank kept its own list of tensors: over 100 GB. A site's ranks now share one | Calculated; the sharing is tested |
| The head's time for a hello | It hashed each of a rank's ranges under its lock. It now copies strided ranges whole | The result is tested, the time is not |

Still open: each rank sends the whole list of tensors, which is 60 GB for one start. And the head remembers 4,096 ranks that have left, so after a larger
loss of connections the others learn their last updates' fates from the ledger, later.

## With more cores

One later run had all 32 cores, beside other work, and overlapping rounds. Both sizes settled with no site removed, and both miss the goal of 0.16 s.

| Sites x ranks | Until all train, s | A later join, s | Round, s | The head's thread, s a round | Its sockets, s a round |
|---|---|---|---|---|---|
| 12 x 128 | 4.3 | 0.8 | 0.79 | 0.188 | 1.45 |
| 16 x 256 | 36.5 | 12.1 | 1.04 | 0.583 | 4.99 |
