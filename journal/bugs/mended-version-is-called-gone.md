# While a shard is being mended, the hub says that a pinned version is gone (open)

**Found by** an independent test of the hubs. Five of its twelve runs with faults met it.

**How it shows.** Overwrite 8 bytes of one hub's checkpoint of a pinned version, on links where the repair takes about a second. `arrays()` of the held version raises "payload ... lacks shard 28", and `export --version` says "this hub doesn't hold version 8".
Three seconds later both work. They should wait for the repair.

**Cause.** Once the bad shard is dropped, `DiskPayloads::Get` and `VersionSource::Hold` give `kNotFound`. The reader's service turns other damage into `kUnavailable`, but passes that code on, so clients don't try again.

**Left to try.** Answer `kUnavailable` for a version that is kept or held.

**Test.** `Repairs.KnownBugAPinThatIsBeingMendedIsNotCalledGone` is expected to fail.
