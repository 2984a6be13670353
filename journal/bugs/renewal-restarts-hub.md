# Renewing a striped hub's credential restarted it

**Found by** an independent test of the operator's tools.

**How it showed.** After `revoke --older`, or at the old credential's expiry, every renewed hub restarted as after a crash. Three renewals lost 7
receipted updates, and the old date 12. Until then `status` warned of a credential that had been renewed.

**Cause.** A connection kept the identity of its handshake, and a head takes the end of a worker's link for a failure.

**Fix.** A side that takes a new credential proves it on each open connection, in a frame of the channel's own: the certificate, and its signature of
a secret that TLS exports for that connection and direction. The other side checks authority and holder, and goes by the new one. A first try did this
only between a region's machines, and left three stale warnings from the links between regions, where the listener never writes. So a side also sends
its proof when it reads.

A site looks at its file only within 30 days of its expiry, since a disk that hangs would silence it. An earlier `revoke --older` makes it dial again.
For a hub, that command first waits a second, for files that were installed just before.

**Test.** `test_a_striped_hub_renews_its_credential_without_a_restart` in `tests/cli/test_revocations.py`,
`TrustTest.AConnectionGoesByTheCredentialThatWasRenewedOnIt` and `TrustTest.AProofNeedsThisRunsAuthorityAndThisConnectionsChallenge`.

**Cost.** About 600 bytes on each connection at a renewal. The mesh doesn't set room aside for them.
