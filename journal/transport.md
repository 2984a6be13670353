# Transport between hubs

## The problem

A version's period is its bytes over the rate achieved, so every percent of the budget counts. Yet
no link may pass its budget over any 5 s, in either direction, counting all wire bytes. The design
study showed that TCP alone won't do: unpaced BBR made small messages wait up to 2.2 s, and 16
unpaced streams took three times as long as 4 paced ones.

The figures here are single runs of `bench/run transport` on a busy 32-core machine, at 8 hubs and
7.7 Mbit/s. Differences under 2 points are noise. `docs/transport.md` has the present ones.

## Counting wire bytes

The design paced payload at a fixed 90%. But overhead depends on the load: payload was 94% of wire
bytes for seven senders to one, 79% at 0.5 Mbit/s and 99% with an MTU of 9000. So the pacer reads
the kernel's packet and retransmission counters, and a sliding sum over 5 s backs the token bucket.

## Credit or rates

Both were reasoned through, and only credit was built. Rates cost fewer messages, but bound nothing
while a change is on its way, and a paused receiver can't take one back. Credit gives a plain
invariant: bytes seen plus credit outstanding fit the span. Its price is that idle credit counts
against the budget, which is why one sender alone gets 86% and seven get 91%.

The credit asked for covers a round trip plus some slack. The first guess of 40 ms was too small,
because a link that is 95% full has queues of its own:

| Slack | Bucket depth | Chunk | Bulk connections | Payload | Message delay p50 |
|---|---|---|---|---|---|
| 40 ms | 30 ms | 6 ms | 3 | 82.1% | 32 ms |
| 80 ms | 30 ms | 6 ms | 3 | 85.4% | 43 ms |
| 120 ms | 30 ms | 6 ms | 3 | 86.7% | 45 ms |
| 80 ms | 10 ms | 6 ms | 3 | 86.5% | 30 ms |
| 80 ms | 10 ms | 3 ms | 3 | 81.9% | 26 ms |
| 80 ms | 10 ms | 6 ms | 1 | 87.2% | 28 ms |

We took 80 ms, a depth of 15 ms and chunks of 6 ms. At this rate 1, 2 and 3 bulk connections tied,
at 1% loss too, so the least is 2 and not the design's 4. Many connections matter at 1 Gbit/s, where
they also make larger socket buffers unnecessary.

## Finding a shrunken link

1. **Four late pings in a row.** A round trip crosses four queues, so bursts at peers looked like a
   thin link here. Healthy links fell as far as half, and payload was 79%.
2. **One-way delay of every frame**, where one frame in time clears the link. That gave 88%. But
   chunks also wait in their own sockets, and frames wait for a starved thread: at 1 Gbit/s on a
   starved CPU, the estimate fell to 2% of the budget.
3. **Only probes count against the link, and a hub subtracts its own timers' lag.** Subtracting the
   worst recent lag hid a halved link for 10 s. The mean works.

Loss was not used as a signal, since random loss would lower the rate without end.

## Broken paths

Sessions go one way, so each hub decides alone when to give up and dial again, and no two dials
conflict. The peer's process acknowledges frames, since a paused peer's kernel still answers.

Three guesses were wrong:

- Overlapping dials each ran a whole handshake. A hub that resumed after 15 s first worked through
  its backlog of them, and heard its first message after 1.8 s. Dials now overlap only until TCP
  connects, and abandoned ones are skipped: 0.8 s.
- A hub that gave up on a dead peer sent that backlog to relays, which had not noticed yet. In the
  virtual-time test, traffic to a healthy peer fell to 54% of the link. Hubs now share their doubts,
  and check each other's, before anyone gives up.
- 32 hubs on two cores could not keep their sessions up, and carried 9% at best. Fewer handshakes, more
  patience when a hub's own timers lag, and one wake-up for a burst of sends raised that to 45%,
  though the machine's load also differed between runs.

## The order of pieces and slices

Sending a ready slice ahead of later pieces leaves the link idle while the last piece travels. With
the first estimator it took 4.29 s against 3.87 s for small versions. Pieces should go first.

## TLS

OpenSSL reads straight from the socket and writes into a buffer that is sent with `MSG_NOSIGNAL`.
`asio::ssl` was not measured. In a profile of 64 KiB frames, OpenSSL takes 50% of the time, the
kernel 34% and the C library, mostly copying, 14%.
