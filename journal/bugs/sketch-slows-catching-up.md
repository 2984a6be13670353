# A sketch of a small model took most of the link of a hub that could catch up

**Found by** a rerun of [an earlier find](hub-trails-for-ever.md), after [a rebooted replica had been given a sketch](thin-replica-reboots.md).

**How it showed.** With 160,000 values on 1.5 Mbit/s, a hub that was rebooted three times, for 10 s each, needed 48, 63 and 72 s to vote again.

**Cause.** A sketch may take a quarter of such a link, but only its frames' bodies were counted. At a quarter of a bit a value, a body had about 80 bytes, and its headers and request twice as many.

**Fix.** Each frame counts for its headers too. The same reboots then needed 30, 52 and 49 s. These are single runs on a busy machine.

**Test.** `SketchTest.LeavesAsMuchIfItsFramesAreSmallerThanTheirHeaders`.

**What is left.** The leader leaves headers out of the room that it makes, so a model this small catches up more slowly than planned. From a million values they are under 7%.
A hub that fails again within 80 s gets no room for its first 10 to 20 s, which is meant.
