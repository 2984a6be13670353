# A slow link was taken for a silent one

**Found by** an independent test of the clients.

**How it showed.** `ReadNewest` failed with "no answer in 0.5 s" on a link whose longest pause was 0.015 s.

**Cause.** The timeout bounded a whole frame. A site and its hub made the same mistake about each other, with frames of up to 1 MiB.

**Fix.** Before any of the three gives up, it asks the kernel when data last arrived on that socket. It cost nothing.

**Tests.** `ReaderTest.WaitsForAFrameThatTakesLongerThanTheTimeoutToFlowIn` and `Dialing.ALinkIsNotSilentWhileOneFrameTakesLongerThanT`.
