# One way to do each thing

A review of b76baea listed mechanisms that existed more than once, and guessed that merging them would take 1,900 lines out of `src`.
This entry says which were merged, which were not, and why. None changes a promise or a stored byte.

**The guess was wrong: `src` grew by about 240 lines.** The copies had the same shape but few of the same lines, and a shared class
needs a stated contract that a private loop doesn't.

| Change | Commit | Lines of `src` |
|---|---|---|
| One connection loop, and one clock for pauses | bc68358 | +82 |
| Stripe 0 as any other, and one typed link | 5045d10 | -96, and -73 in `bench` |
| A class for each of the mesh's sessions | fe2e477 | +144 |
| A machine's stages, and the lobby on a `SitePort` | e9f8583 | -33 |
| One meaning for five words, and agreement's invariants | 3cf6bf3 | +15 |
| Books taken while the ledger loads; the leader's and the head's invariants | | +18 |
| Types for ids, versions and ballots | | +114 |

## Merged

**Connections.** A hub's end of a site, a site's end, the link between a hub's machines and the mesh each had a queue, a read loop and
timers. They derive from `FrameLoop`. What differed became hooks: holding a frame back, queueing bulk only when idle, and waiting for the
kernel after a write. All four now let the reader report a failed write, so that a refusal that has already come is the reason. The region's
benchmark had a fifth loop, and now uses the hub's link.

**Pauses.** Five places each had a rule for "my own pause says nothing about the peer". They ask an `AwakeClock`, in which a long gap counts as a
short one. A site's connection and the client, which had no rule, get it too. The roster of sites only puts its judgement off after a pause,
and measures silence in real time. Measuring it by that clock was the first plan, but a stall of 0.4 T would then stretch a removal to 1.1 T, and P5 promises T.

**Stripe 0.** `Head` owned a `Stripe`, and `SiteService` a port and an `OrderRunner`, so the head's process was built another way than a worker's. Every
process is now a `StripeHost`, and the head stands beside it. Both tiers' orders and reports are fields of one `PeerFrame`, parsed once.

The head still reaches its own stripe by direct calls. A queue, as for the others, was tried in the simulator: with its delay of up to 10 ms, a mended
region kept 0.85 in one pace test, which asks for 0.9. That is one seed. At a start it would also hold every step of the ledger in memory at once.

Letting that stripe wake for the head's messages too was harmless, but moved the seeds, and two then failed: one of 300 with stripes kept
needless payloads, and one of 60 with uneven links took too long to stop. The extra wakes are gone. Neither cause was found, so rare
failures of those two kinds should be expected from new seeds.

A one-stripe hub is no slower, within a wide noise. `bench-region --sites 48 --groups 2 --values 4096 --step-s 0.02 --duration-s 10` has almost no values, so it times
connections and orders. Three runs each, in turn, on 32 cores at a load of 80 to 200, with other changes of that day in the second too:

| | CPU ms a round | Median round, ms | Updates a round |
|---|---|---|---|
| Before | 24, 16, 14 | 41, 42, 42 | 48, 46, 44 |
| After | 16, 14, 14 | 32, 41, 42 | 43, 43, 43 |

**Tests.** The command tests had three harnesses for hub processes, and have one, which took 114 lines out. Three others stay: the
Python tests run `headwater up` as a user does, the audit's point is that it shares nothing with the lab, and the lab's hosts already use the lab's cluster.

## Left apart

- **Stripe 0's values ride the control connection.** A data connection of its own would remove about six branches. It would also double
  the connections and handshakes of every one-stripe hub, whose sites would need an address that it may not know of itself.
- **Two styles of order on the one link** (1,050 lines in all). A round's orders are commands, given on the sockets' threads. The global tier's are standing state, given on the thread
  that waits for the journal. One style would put rounds behind an fsync, or send every rank's state with each order.
- **Moving a whole model.** Of five paths, two are left. A site's weights go up as an update does and come down as a difference does, in lossless chunks.
  Version 0, checkpoints and a reader's model are payloads, read shard by shard. The first moves P, which changes each round and is never
  stored, in the blocks that a rank holds. The second moves fixed bytes with a digest, under the WAN's budget.
- **Three searches for a machine.** `AddressBook` and `HubDialer` (229 lines) want one connection to any of a list that grows. `Finder` (133) opens up to 65 to one machine,
  and rations handshakes under the budget. `HubFinder` (373) asks all hubs at once and compares their answers. They share only "the favourite first", about 10 lines each.
- **A kept version after a restripe** is told by its number of parts, in `IsStored`. Digests by shard in the ledger would remove the case, but
  that is a new stored format for a test of one line.
- **A payload is "sealed" when it is fsynced,** though a delta is sealed too. The word is in the names of stored files.

Of the code for 0.1.0's programs, only the mesh's `unpacks` flag was left, and it is gone.

## Types

`Numbered<Kind>` gives regions, machines, stripes, voters, sites, connections, updates, versions, ledger indexes and ballots their own types. One kind can't be passed for,
assigned to or compared with another. Each converts to and from a plain number by itself: protobuf has only those, and explicit conversions would
wrap nearly every access to a message. So a mix-up that goes through a plain number still compiles. Versions have their type where decisions are
made, in the ledger, agreement, the leader and the global head, and are plain in the stripes, the store and the regional tier. The public headers keep plain numbers.

The compiler found no bug. It found five places where a machine's number stood for its home stripe, and four counts declared as ids.
