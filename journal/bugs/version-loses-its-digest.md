# After all hubs crashed, a version's digest could be all zeros

**Found by** an independent test of the hubs, in a recorded run with ordinary settings.

**How it showed.** Sites were told a version's digest. After the restart, `Reader.hold` gave zeros for it, also 40 versions later. Exports, backups and restores of that version then checked no digest.
With the fastest beat and a checkpoint at every version, 4 of 12 crashes did that.

**Cause.** The hubs started from the checkpoint of version N while the ledger had yet to record the digest of N - 1. No new process computed that version, so the ledger skipped it.
The hub answered with zeros, as for a version from before digests were recorded, and readers then skipped their check.

**Fix,** in two parts.

- A hub starts from a checkpoint that passes over no unattested version, if it has the steps. It keeps such a checkpoint until the ledger has caught up, for 16 versions at most.
- No reader skips its check any more. If the hub has no digest, the reader takes it from a first read, and checks each further read against that.

The ledger could still have a gap, since a leader that is far behind attested only the versions that a majority happened to report. The simulator showed one in 340 seeds, and 5 in 8 runs that lost a tenth of the messages under such a leader.
Reports now also list the digests since the leader's last agreed version, up to 7, which is usually none. Those runs then have no gap.

The second part stays for versions that no majority computed, as when voters load a later checkpoint instead. No majority's digest exists then.

**Turned down.** Taking one voter's word, once a later version of its has matched, needs proof that it loaded nothing between. A wrong digest in the ledger would have every hub rebuild for ever, which is worse than none. An errand in which the hub computes the digest
would make `hold` fail or wait for minutes with a large model.

**Tests.** `Digests.EveryVersionHasOneAfterAllHubsHaveCrashed`, and `Digests.EveryVersionHasOneUnderALeaderThatIsFarBehind`, which were expected to fail, and `ReaderTest.AVersionThatTheLedgerHasNoDigestForIsCheckedAgainstAFirstRead`. The finder's script passes.

**Cost.** A start within about two versions of a checkpoint replays from the one before. A version without a digest in the ledger is sent twice.
