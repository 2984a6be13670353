# A read error that passed made a hub overwrite its sound files

**Found by** an independent test of storage, with `EIO` injected into reads.

**How it showed.** One start under read errors cut a lone replica's ledger from 47 entries to none, and blanked its acceptor's file. In a running
hub, 14 s of errors destroyed 216 of 1,248 entries. Errors on payloads alone ended a run too.

**Cause.** `RecordReader` took a failed read for bad bytes. Its callers then wrote back what they could read, or set the file aside to be deleted.
The fake disk had no read errors, so no test met one.

**Fix.** The reader keeps its first failed read, and after one only a whole copy replaces the file:

- A start fails if it hides the acceptor's record or the claim.
- The ledger is rewritten only with every entry that it had. Good copies wait in memory until then, and no append cuts off an unread tail.
- A sealed payload stays in place.
- The scrub and the archive try unread entries and shards again, since a lone replica has nobody to ask.

**Not taken.** Failing on every `EIO` would keep a replica with one dead sector down for good. Fixing only the acceptor's file passes the finder's script, and leaves the other two losses.

**Tests.** `ReadErrorTest.*`, among them 600 starts with random failed reads, and `Damage.ALoneReplica...`.

**Cost.** With both copies of the acceptor's record dead, an operator must remove the file. A payload whose labels couldn't be read at a start is used again only after a restart.
