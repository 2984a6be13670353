# While a shard was being mended, the hub said that a pinned version was gone

**Found by** an independent test of the hubs. Five of its twelve runs with faults met it.

**How it showed.** Overwrite 8 bytes of one hub's checkpoint of a pinned version, on links where the repair takes about a second. `arrays()` of the held version raises "payload ... lacks shard 28", and `export --version` says "this hub doesn't hold version 8".
Three seconds later both work. They should wait for the repair.

**Cause.** Once the bad shard is dropped, `DiskPayloads::Get` and `VersionSource::Hold` give `kNotFound`. The reader's service turns other damage into `kUnavailable`, but passes that code on, so clients don't try again.

**Fix.** The answer is `kUnavailable` while a payload of that version or an earlier one awaits repair, and if a held version's payload lacks a shard. Clients then try again.

**Test.** `Repairs.APinThatIsBeingMendedIsNotCalledGone`.

**Cost.** During a repair, a reader may wait before it hears that a version is really gone.
