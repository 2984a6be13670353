# An Offer that the hub called a violation was made again for ever

**Found by** reading, in an independent test of the clients.

**How it showed.** A loop that reported its weight decay twice a step was removed, dialed again and made the same Offer, without end. `Step` never failed.

**Cause.** The hub only closed the connection, which a site takes for an outage.

**Fix.** For what an Offer says, the hub sends a Refusal with the reason, so the next `Step` or `Leave` fails. It cost nothing.

**Test.** `Wire.ASiteWhoseOfferIsNonsenseIsRefusedForGood`. The library no longer makes such an Offer of [its decay](many-tensors-with-decay.md).
