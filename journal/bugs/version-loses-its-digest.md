# After all hubs crash, a version's digest can be all zeros (open)

**Found by** an independent test of the hubs, in a recorded run with ordinary settings.

**How it shows.** Sites were told a version's digest. After the restart, `Reader.hold` gave zeros for it, also 40 versions later. Exports, backups and restores of that version then check no digest.
With the fastest beat and a checkpoint at every version, 4 of 12 crashes did that.

**Cause,** by reading. The hubs start from the checkpoint of version N while the ledger has yet to record the digest of N - 1. No new process computes that version, so the ledger skips it.
`Head::VersionAt` answers with zeros, as for a version from before digests were recorded.

**Left to try.** Start from the newest checkpoint that the ledger has a digest for, and keep that one until a later one has. No fix has been tried.

**Test.** `Digests.KnownBugEveryVersionHasOneAfterAllHubsHaveCrashed` is expected to fail.
