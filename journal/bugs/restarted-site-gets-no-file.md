# A stream's restarted site got no file, though most were unopened

**Found by** an independent test of [the rules for holders that yield](../yielding-leases.md), which caused it.

**How it showed.** Three regions streamed ten files of 100 s. One region's only site was killed, and started again after 30 s. It then waited for up to 65 s, while eight files were unopened.

**Cause.** The region had held a lease in vain, so it got only what the others could spare. Each of those wished for at least four batches, and a stream's batch is a file. With no file, the region could never deliver.

**Fix.** Beyond its fair share, a sound taker comes first only with its least seconds of work, or one batch. A site that yields still waits if the others have only one unopened file each.

**Test.** `Stalls.AYieldingTakerGetsAFileUnlessTheSoundOnesAreDownToTheirLast`. **Cost.** A broken site may now take one of the last few files.
