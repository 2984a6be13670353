# The pace of versions with many stripes

## The problem

With 12 stripes, [the main job](shared-links.md) made a version every 4.6 s, against 3.2 s with one. The goal was to come within a tenth.
`scenarios/pace.toml` shows the same with one site a region, so starved cores were not the cause.

All figures here are from that scenario, for 50 s, on a machine that other work shared. Each is one run of about ten versions, unless it has a range.
So periods within 0.15 s of each other are not told apart. A temporary log gave each stripe's backlog, credit and bytes four times a second.

## What was found

Each row adds its change to those above it.

| Change | Period, s | What the log showed before it |
|---|---|---|
| None | 4.6 to 4.7 | |
| The hubs take turns at a stripe's odd shards, and stripes share the budget by their work | 4.3 to 4.5 | Of 21 or 22 shards, the same hubs always owned 3, and the others 2. Queues dropped about 1,400 packets a link |
| A hub withdraws its requests for a payload that it has got elsewhere | The same, but no slow starts | See below |
| Pieces lead their slices by three shards of each owner | 4.0 | Links were under two thirds full for the last 1.5 s of each version |
| A version's remaining time is worked out from pieces and slices together | 3.7 to 4.0 | With slices coming late, the next delta was sealed late |

One stripe takes 3.14 s before and after. So **12 stripes take 1.2 times as long, and the goal is missed.** Work reaches a version after 7.7 s, where it took 9.2 s. With one stripe it takes 6.1 s.

**The order mattered most, and we had guessed the uneven shards.** With 256 shards, the last slice is a 32nd of an owner's work. In a stripe it is a third, and its pieces
had waited behind every earlier slice. The even shares gained little until that was mended.

**Slow starts.** Five of seven runs began with 30 s of versions that took 6 to 15 s. In each of the three that were traced, one hub received far more than the others. By the code, its site gave the first weights a moment late. That hub had
by then asked each of its seven peers for a shard of version 0, and those shards take a stripe's link 16 s. Nothing could call them back. A request for no shards now does,
and the mesh abandons a fetched shard that it has begun. None of the next nine runs started slowly.

**Shards moved 5 s after every start.** All hubs begin on probation, and those that started with the typical hub were trusted only until the typical hub's own probation ended.
For a moment half of the hubs owned nothing, and their pieces were sent twice. This also happened with one stripe.

**The mesh's thread woke every 4 ms,** though a stripe of this size can send a chunk only every 37 ms. It now sleeps until it can send, which took a third off its CPU: 5,047 samples before, 3,473 and 3,065 after.

## What is left

A stripe here has 80 kB/s for seven peers. Each peer holds credit for a chunk and a round trip, and credit counts against the budget's 5 s until it is spent.

| Share of the budget | One stripe | 12 stripes |
|---|---|---|
| Held as credit | 0.05 | 0.10 |
| On the wire | 0.95 | 0.86 |
| In pieces and slices | 0.86 | 0.71 |

The rest of the wire is headers, acknowledgements and grants, for chunks of one or two packets. **Both costs come from scaling the links down.** At 13B values a stripe has 100 MB/s, and
neither would show (calculated). The uneven shards and the order would have cost the same there.

| Tried and dropped | Period, s | |
|---|---|---|
| Chunks of four packets | 4.0 | Peers hold 0.16 of the budget |
| Chunks of one packet | 3.85 | |
| Asking for one chunk less of credit | 4.1 | Senders wait for grants |
| Sealing 1 s ahead in place of 0.6 s | 3.7 | Work is 0.6 s older |
| A lead of 10 shards in place of 24 | 4.1 to 4.3 | |
| With one stripe: all pieces first; sealing 0.3 s ahead; chunks of six packets | 3.18; 3.15; 3.15 | The link is the limit |

Two options were turned down on paper. 768 shards deal evenly among 8 regions and 12 stripes, but not among 7 or 32. They also change what is stored, and cost this job 6% more bytes.
One owner for a whole stripe would leave few peers holding credit. But at 13B that machine would carry a third of its hub's link, which is twice what its thread can.

## The thinnest budget

The cluster file asked for 30 kbit/s for each stripe and peer, since the head needs that much and had only an equal share. Now each stripe keeps what its own messages need,
also while it lends. A worker needs 16. With 12 stripes that is 17 on average, so **the goal of 10 is missed.** 32 regions of 12 stripes need 6.4 Mbit/s, and are no longer refused at 7.7.

In a calm run a worker's messages take about 1 kbit/s for each peer. Connecting is what sets its floor: dials may take 8% of a budget, since they come unasked. With 8 kbit/s, one stripe took 40 s to
find a peer, and the first version came after 79 s with 8 regions, and after 105 s with 32. With 16, 8 regions of 12 stripes kept every promise through a cut of two, though the worst region's goodput was 0.55.

[At the floor, the budget itself was broken](bugs/messages-overspend-the-floor.md).
