# A path that loses a quarter of its packets was used, though a relay was sound

**Found by** the work on [a path that dropped large packets](path-drops-large-packets.md).

**How it shows.** On loopback, a parcel of 1 MB takes 20 ms on a sound path. With a quarter of the packets lost it takes 0.2 s to over a second, and the hub keeps to that path. With all of them lost, it uses the relay.

**Cause.** A path counts as direct while its session lasts, and TCP keeps a session through such losses. Routes are compared by the hubs' links, and never by the path between two of them.

**Fix.** A path is lossy once over 12% of its bytes have been sent again, for 3 s and [not in one burst](burst-of-loss-condemns-a-path.md). Hubs tell each other of their lossy paths. A hub treats one as cut while a single relay, of at least a third of the peer's width,
has sound paths to both ends. If either end's own link loses the packets, all its paths are lossy, so no relay qualifies and none adds to that link's load.

Only closing the session would have been simpler. But then all peers of a hub with a lossy link would close theirs at once, and cut it off.

**Limits.** The path is tried again each minute, which costs a few slow seconds. A path that is slow without losing packets, or that loses under 12%, stays in use. No lab scenario can make one path lossy, so the gain for a whole run is not measured.

**Tests.** `MeshTest.APathThatLosesAQuarterOfItsPacketsGivesWayToARelay`, which passed five of five runs, and `Routes.ALossyPathIsGivenUpOnlyForASoundRelay`.

**Why a slow path is not judged by its rate.** On paper, neither measure tells it from sound cases. Against the budget, every path is slow once a generous budget passes what TCP or the CPU gives.
Against other paths, a far one is slow beside a near one. Either mistake would close sound sessions each minute. It needs a trial of the relay beside the path, which has not been tried.
That would be a new mechanism in the choice of every route, and no small repair. `TrafficTest.KnownBugASlowPathGivesWayToARelay` is expected to fail: a path of a twentieth of the budget stays in use beside a relay that gives over half.
