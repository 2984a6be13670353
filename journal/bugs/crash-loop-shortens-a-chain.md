# A crashing hub that shortens a chain slowed versions

**Found by** an independent test of the core, as a lead.

**How it showed.** Five regions were left with a chain of links. An idle sixth, which shortened it, ran for 2 s and was down for 1 s, again and again. Versions fell from 3.9 a second to 2.4 to 2.7.
All tokens were still applied, and no delta was refused.

**Causes.** Each change of a detour's length withdrew its offer for 3 s. Traffic also took the short route, and was lost when that hub died.

**A first fix was not enough.** Each length of a route got [its own 3 s](thin-relay-beats-wide-chain.md), so the longer detour stayed on offer. The unit test passed.
But in the lab, versions still fell from 4.3 a second to 1.5. No cut was made again, so the time went into asking again for lost parcels.

**Fix.** A hub whose session is under 3 s old relays only where no other route exists. That is the time after which routes by way of it are offered. With a longer wait, another hub's route might lead back through the sender.
The same scenario then made 5.1 versions a second, against 5.5 without the crashing hub. Each figure is of one run.

**Limit.** A hub that stays up for over 3 s relays again, and each crash then costs what any relay's does.

**Test.** `Routes.ADetourStaysOnOfferWhenAShorterOneAppears`, which was expected to fail.
