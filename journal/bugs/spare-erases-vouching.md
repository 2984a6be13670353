# A spare that couldn't recover erased the workers' stamps

**Found by** an independent test of reboots in a bare majority.

**How it showed.** A head took 8 s to reboot. Its spare took stripe 0 meanwhile, and couldn't recover. The head came back, no worker vouched, and versions stopped.

**Cause.** A head that doesn't trust its disk tells the workers to forget their stamp. They did so whichever machine's stamp they held.

**Fix.** A worker notes whose stamp it holds, and forgets it only for that machine. A spare's first counted write still replaces it. Until
then the vouched head is like a paused one, which `takeover.pml` covers. That step is reasoned, and not in `vouch.pml`.

**Test.** `Witness.OnlyTheHeadThatGaveAStampCanTakeItBack`.

**Cost.** One more record in `witness.hw`.
