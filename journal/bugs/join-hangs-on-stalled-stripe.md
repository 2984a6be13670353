# `Join` waited for ever on one stalled connection

**Found by** an independent test of the clients.

**How it showed.** A proxy stopped passing a stripe's bytes after the handshake. The site was still in `Join` after 20 T, and never dialed again.

**Cause.** The head's heartbeats kept the hub from seeming silent, and the stripe had written its whole part into socket buffers.

**Fix.** A connection that owes a part of a model, and brings no byte for 6 T, ends the stay at the hub. That is the hub's own limit for an upload. It cost nothing.

**Test.** `Stripes.APartThatStallsEndsAllConnectionsThoughTheHeadIsHeard`.
