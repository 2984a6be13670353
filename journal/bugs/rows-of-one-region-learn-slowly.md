# Rows that only one region trains learn slowly (open)

**Found by** [an independent test of training code](../rows-of-one-site.md): a loss of 0.86 where DDP has 0.21. 0.2.0 mends the part inside a region.

**Cause.** A version is a mean over regions, so such a row moves by one region's share.

**Tried.** An owner multiplied each row by how concentrated its deltas are, where that reaches 1.5. In virtual time the loss fell from 0.68 to 0.051 with two regions, and from 1.00 to 0.005 with four.
Four language jobs lost at most 0.002. It wasn't kept: such rows would hold more than the share that the ledger gives, which P2 rules out. It also needs a second decoding, and ran with only one stripe.

**Test.** `Limits.KnownBugAValueThatOneRegionTrainsMovesLikeOneThatAllTrain`.
