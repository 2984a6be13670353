# A thin hub that started without a running site never admitted one

**Found by** an independent test of the core.

**How it showed.** The hub served version 64 of 691, while a new site waited for its first model without end.

**Cause.** A hub passes over versions on which no work could count, unless old work must be dropped. Without a site there was none, and no
sketch began before a first adoption.

**Fix.** [A sketch may be the first model](thin-hub-restart-ends-its-work.md). And the first version on offer is adopted however old it is,
so sites join, and hear if their work is lost.

**Test.** `Pace.AHubThatRestartsOnAFifthOfALinkStartsFromASketch`, whose region keeps nothing across the restart.
