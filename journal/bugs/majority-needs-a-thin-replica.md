# Versions stop when the majority comes to need a replica that was left behind

**Found by** the measurements of [the cut policy](../cut-policy.md). **It is open.**

**How it shows.** One of five replicas has a fifth of a link for 65 s, and two others are then cut off. No version comes in the next 90 s.

**Cause.** A version is acknowledged only once a majority can rebuild it, so the thin replica must first fetch all that it missed, or a
checkpoint.

**What was tried.** [Sketches](../sketches.md) mended the other half of this bug: such a region kept 0.17 of its work, and now 0.95, at a
discount. They can't help here, since no hub stores or votes with one. Never leaving a replica behind would make every period 2.9 times as
long for that link.

**No rule can shorten the wait.** With two replicas cut off, P1 needs the thin one's disk to rebuild the next version. Its link needs 181 s for the 23 steps that it lacks, and versions came again after 196 s.

**They then came in bursts,** three in about 95 s where the link could carry one in 14. The version that ends the outage has 8 bits a value, and took so long on that link that the work of that time counted as another outage.
That is fixed: work that began before the last such version gets the usual bits.

**Tests.** `Pace.KnownBugVersionsGoOnWhenTheMajorityComesToNeedAThinReplica` and `Pace.AMajorityWithAThinReplicaComesToASteadyPace`. `Pace.AMajorityWaitsForAThinReplicaNoLongerThanItsLinkNeeds` holds the wait to its bytes.
