# After a short cut, a useless sketch kept a hub from catching up

**Found by** an independent test of the hubs.

**How it showed.** Three voters have equal links and default settings. An eighth of the shared values is trained, and the rest are random and idle. One region is cut off for 20 versions.
After the heal its hub applied no version for 200 s, so the run had a bare majority. From 20 s to 110 s after the heal, all its new work was `refused_stale`, in 2 of 2 runs. With zeros in place of the idle values, no work was refused.

**Cause,** by reading. At a lag of 16 the leader orders a sketch, which it takes to cost five steps (`kLagWorthASketch`). But [a sketch starts from zeros](idle-values-starve-the-sketch.md), and for its first 8 refinements `Stripe::Fetch` fetches no step.
Here those have the bytes of 64 steps. The hub doesn't renew its lease meanwhile, so its peers delete the steps, and it needs a whole checkpoint.

**Fix.** Idle values now [come from the hub's own version](idle-values-starve-the-sketch.md), so a refinement has about the bytes of one step, as the leader assumes. It shares that fix's tests and cost.
The lease still pauses during those refinements. Renewing it would let a hub that is left behind [fill its peers' disks](thin-follower-fills-disks.md).
