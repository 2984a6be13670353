# A path that loses a quarter of its packets is used, though a relay would be sound (open)

**Found by** the work on [a path that dropped large packets](path-drops-large-packets.md).

**How it shows.** On loopback, a parcel of 1 MB takes 20 ms on a sound path. With a quarter of the packets lost it takes 0.2 s to over a second, and the hub keeps to that path. With all of them lost, it uses the relay.

**Cause.** A path counts as direct while its session lasts, and TCP keeps a session through such losses. Routes are compared by the hubs' links, and never by the path between two of them.

**Why it stays.** No fix was built. It needs a limit for a path's losses, and a hub's own full link loses packets too, on every path. A relay would then only add to its load.

**Test.** `MeshTest.KnownBugAPathThatLosesAQuarterOfItsPacketsGivesWayToARelay` is expected to fail. It passes if the path loses every packet. Its first form looked only at the parcels' times, and passed by luck in 1 run of 90.
