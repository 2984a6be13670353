# A site that joins just after another has left got older buffers

**Found by** `test_a_checkpoints_buffers_erase_no_later_write`, which failed once on a busy machine.

**How it showed.** One site wrote 7 to a buffer, and its `leave` succeeded. A second site joined at once, and got that buffer as 0. Its own snapshots then
replaced the 7 in the export. With six such runs side by side on two cores, 9 of 80 went so. In each of them the second site had joined on version 0.

**Cause.** The regional model has the weights of the region's newest round, but the buffers of the version that it has adopted. `leave` returns at the
verdict, and the region adopts that version a moment later. A site that joins in between gets the leaver's weights with the buffers of the version before.

**What it costs.** A statistic that the loop refreshes mends itself. A second phase that starts at once and freezes its statistics keeps them one version too old, and a counter loses that version's steps.

**Not built.** Admitting a new site only once the region shows the version of its last verdict would close the gap. But a hub that is behind, or is cut off just then,
would admit nobody, against P6. Holding the verdict back until the adoption would make `leave` fail on such a hub, though its work is applied.

**Fix.** A round writes its snapshot to the regional model too. An adoption writes the version's buffers, and over them the region's snapshots that the version has not judged.
So a region's weights and buffers are always of the same round.

**What was left.** Another region has the leaver's buffers only once it has adopted their version. That has [a page of its own](next-region-gets-old-buffers.md).

**Tests.** `Training.ASiteThatJoinsBeforeALeaversVersionIsAdoptedGetsTheLeaversBuffers` has a hub that never adopts the version, so it failed every time.
`PredictorTest.BuffersAreTheRegionsUntilAVersionSettlesThemAndAnOldDeltaIsNotCountedOn` has the adoptions. The test of loads no longer waits.
