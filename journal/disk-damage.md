# Damaged disks

## The problem

One flipped bit made a ledger end there, and the disk count as lost. Nothing read old entries, so damage gathered unseen, and one bit on
each of two replicas ended a run although every entry had a good copy.

## Decisions

**A damaged record costs only itself.** A record's header has its own check, so a reader finds the next one. The acceptor's
record can't come from a peer, so it is stored twice, a sector apart.

| To mend the ledger | |
|---|---|
| Write the entry in place | A torn write can damage its neighbours, and the rest of the store never overwrites |
| A second file of patches | Every reader, `verify` too, would need to merge them |
| **Rewrite the file, and rename it** | The code that migrates a format does it already. It costs a pass over the ledger, about 200 bytes an entry |

| While entries are missing, the hub | |
|---|---|
| Counts as an empty disk | Two damaged replicas of three would wait for ever |
| **Is silent, like a hub that is down, but gives and takes entries** | Its promises are intact, so safety needs no new argument. The hash chain proves each entry that it takes |

A payload is mended shard by shard, in a `.part` file beside the sealed one, which goes on serving its good shards.
One simulator seed in 1,000 found a hub that rebuilt a damaged checkpoint while it also fetched it. The rebuild failed last, and deleted
the mended file. So giving up now drops only what is neither damaged nor whole.

**Scrubbing** reads past the page cache, or it would check memory. Payloads are read at 8 MB/s, or faster if a pass would take over 6 hours.
The ledger is read at 128 entries a second, which is under 2 hours for 600,000.

An idle hub with 410 MB of payloads scrubbed 7.5 MB/s, for 2.1 ms of CPU a MB: 1.6% of a core, over what it used between passes.
By calculation the main job's 8 hubs then add 0.5% to its 28 cores, and a stripe of a 13B hub, with 92 GB, takes 3.4 hours a pass.

## The format

Format 2 only adds records. A payload is never rewritten, since that could take hours. The ledger and the acceptor's file are
each replaced whole, and either version is read, so a crash at any point leaves a disk that opens. `tests/store/trust_test.cc` cuts the power at each call.
