# A crashing hub that shortens a chain slows versions (open)

**Found by** an independent test of the core, as a lead.

**How it showed.** Five regions were left with a chain of links. An idle sixth, which shortened it, ran for 2 s and was down for 1 s, again and again. Versions fell from 3.9 a second to 2.4 to 2.7.
All tokens were still applied, and no delta was refused.

**Likely cause.** Each change of a detour's length withdraws its offer for 3 s. Traffic also takes the short route, and is lost when that hub dies. Which of the two costs more was not measured.

**Not tried.** Keeping the longer detour on offer until the shorter one is steady.

**Test.** `Routes.KnownBugADetourStaysOnOfferWhenAShorterOneAppears` is expected to fail.
