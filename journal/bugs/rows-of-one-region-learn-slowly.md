# Rows that only one region trains learn slowly (the rule's nature)

**Found by** [an independent test of training code](../rows-of-one-site.md): a loss of 0.86 where DDP has 0.21. 0.2.0 mends the part inside a region.

**Cause.** A version is a mean over regions, so such a row moves by one region's share.

**Tried.** An owner multiplied each row by how concentrated its deltas are, where that reaches 1.5. In virtual time the loss fell from 0.68 to 0.051 with two regions, and from 1.00 to 0.005 with four.
Four language jobs lost at most 0.002. It wasn't kept: such rows would hold more than the share that the ledger gives, which P2 rules out. It also needs a second decoding, and ran with only one stripe.

A region can do the same with one decoding: it scales up the rows of its next delta in which the last step held only its own work. That halved the loss of `own-words` with two and four regions
(0.0083 to 0.0047, and 0.062 to 0.033), took it from 0.26 to 0.22 with eight, and cost three language jobs nothing. Synchronous AdamW ends that job at 0.088.

It wasn't kept either, and no cure can be. To a hub, such a row is just a value that one region alone moves. P2 says that the model holds that region's share of it, and data-parallel Adam
moves it in full. So does Adam only: under SGD the share is right.

**Test.** `Limits.KnownBugAValueThatOneRegionTrainsMovesLikeOneThatAllTrain` is expected to fail. [The manual](../../docs/concepts.md#what-to-expect-of-the-rule) states this as a property of the rule.
