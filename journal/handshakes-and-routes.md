# Handshakes on a thin link, and routes that grow

## Handshakes

With 28 regions, a link of 0.45 Mbit/s was offered 127% of its budget at the start, and one of 0.8 was offered 103% when a
cut healed. A hub opens three connections to each peer and accepts three: 162 handshakes of about 2 KB, against 281 KB in 5 s.
Each hub charged them to its own budget, but only once they were under way, and no dialer knew what the others did.

| Option | |
|---|---|
| Dialers pace whole handshakes by a fixed share of the peer's budget | Not built. When a path heals all peers' first handshakes come at once, which is half of that link's 5 s by calculation |
| The listener delays its answer | Not enough alone: the SYN and TLS's first message, about 450 bytes, come anyway |
| Both: a fixed 8% for those first packets, and a gate at each end for the rest | Built. The peak was 98.9% |

The worst link was then the leader's, at 99.7%, from small frames to 27 peers whose headers are charged late. A hub now keeps
250 bytes of each span for each peer.

Two things had wasted thin links with many peers, and the leader's estimate knew of neither:

- Each peer holds credit for a chunk and a half, which counts as spent. By calculation that was 28% of 1.6 Mbit/s with 27
  peers. Chunks now shrink where that gains more than their headers cost, and the link's reported rate allows for both.
  With that the first version came after 8 s and not 21, though the second run had a calmer machine.
- A sender that waited for credit asked after its peer every 300 ms. With 27 of them, a hub that sent no data still sent 17 KB/s
  of its 56. Those frames now keep to the same 8%.

## Routes

Round trips rose from 80 to 200 ms on idle links. Every frame was then late against its floor, which is what a queue looks
like, and the idle link had "delivered" almost nothing. The estimate fell by 60% again and again, down to 1%.

A queue stands only while the link is busy and delivers all that it can. So a late spell lowers nothing unless bulk data flowed
all through it. And if the delay stays while delivery falls under 70% of the spell's best, the falls are undone. In both cases the
delay is put down to the route until a frame beats it. The estimate then stayed at its budget, and versions came every 0.9 s.

We did not reset the floors themselves. Half of them are kept by the peers, who see only one path grow.
