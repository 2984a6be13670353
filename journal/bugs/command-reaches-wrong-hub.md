# A command acted on another hub than the one that it named

**Found by** two independent tests, one of the operator's tools and one of suspected losses.

**How it showed.** Regions may share a `site_address`, as on private networks. From inside north, `vouch --region west` printed "west votes again" and
vouched for north's restored backup. North and east then gave an acknowledged version's number to another entry. Likewise `drain --region west`
drained north, and `revoke` said "in force" for hubs that were down.

**Cause.** Only `status` compared the hub that answered with the region that it had dialed.

**Fix.** `TlsContext::Expecting` names a region, and the handshake fails unless the peer's certificate is of that region's hub. Every command that
asks a hub something dials that way, so no question reaches another hub. Naming the region in each question would have needed a check for each kind.
It costs nothing.

**Test.** `tests/cli/test_addressing.py`.
