# A lost write of floats isn't sent again, though a flag beside it is (open)

**Found by** an independent test of [the fix for integers](integers-part-from-the-run.md). The last release has it too.

**How it shows.** A lone site filled a codebook once, and set `initted` in the same step. Its hub's machine rebooted before a version had them. The flag stayed, and the codebook went back to
zeros, at the site and in the export. So the loop never filled it again.

**Cause.** A site holds an integer until a version has it, and sends it again if it is lost. It can't hold a float so long, since it would then get no means meanwhile.

**Not fixed,** and nothing was built. The site would have to keep a copy of each unconfirmed float that it wrote, and write that again once it knows of the loss.

**Test.** `Weights.KnownBugALostWriteOfFloatsIsSentAgainWithItsFlag`.

**How to avoid it.** Fill such a buffer before `join`.
