# A crashing hub that shortens a chain slowed versions

**Found by** an independent test of the core, as a lead.

**How it showed.** Five regions were left with a chain of links. An idle sixth, which shortened it, ran for 2 s and was down for 1 s, again and again. Versions fell from 3.9 a second to 2.4 to 2.7.
All tokens were still applied, and no delta was refused.

**Likely cause.** Each change of a detour's length withdraws its offer for 3 s. Traffic also takes the short route, and is lost when that hub dies. Which of the two costs more was not measured.

**Fix.** Each length of a route now has [its own 3 s](thin-relay-beats-wide-chain.md), so the longer detour stays on offer until a shorter one is steady, and is back as soon as that has gone.

**Test.** `Routes.ADetourStaysOnOfferWhenAShorterOneAppears`, which was expected to fail.
