# A path that dropped only large packets cost a region its work, or stopped versions

**Found by** an independent test of the core.

**How it showed.** The path between two hubs dropped packets of over 1,400 bytes, as after a change of tunnel, and a third hub reached both. One region's work was refused as stale for as long as that lasted.
In a bare majority all versions stopped. With every packet dropped, nothing was lost, since the third hub relayed.

**Cause.** Handshakes and small frames passed, so the path counted as direct. The kernel ended a stuck connection after 10 s, the next dial was answered at once, and the parcels came back from the relay.

**Fix.** If a session ends while a packet is being sent again and again, the next one uses segments of 1,200 bytes. A dial that fails clears this, since the path was then simply cut. The direct path so works again, with no relay needed.
The scripts that showed the bug went from 0.00 and 0.35 of a region's tokens to 1.00, and from no versions to 4.4 a second (one run each).

**Test.** `MeshTest.APathThatDropsLongPacketsGetsShortOnes`, with a filter on the listening socket.

**Considered.** Keeping to a relay for a while would stall for 10 s at each new try, and needs a relay. A padded handshake would turn the hole into a cut, and costs every thin link.

**Every other connection** had the same bug, which a later test found. A site behind a tunnel joined again every 5 s, none of its 1,100 steps counted, and `status` called it training.
The hubs' cure didn't fit. A site's data may be lost on the way down, where the dialer sees only silence, as from a paused hub. And a command has no next session to learn for.
So these dials end their handshake with a probe: one segment of the largest size, which the listener sends back. The handshake itself goes in small packets, so a lost probe means just one thing, and the dial is made again with small segments.
The probe follows the dialer's last flight, and so adds no round trip. It costs up to 18 kB a connection, and a second on such a path. Sessions between regions keep their own cure, since their handshakes come out of a thin budget.
`ChannelTest.APathThatDropsLargePacketsOnTheWayThereGetsSmallOnes` and its twin are the tests.

**Cost** between hubs. The first session still stalls for up to 10 s. After a cut of only a few seconds, a session may use small segments needlessly, with 4.3% of headers in place of 3.6%.
[A path that loses a quarter of all packets](lossy-path-is-used.md) is still used.
