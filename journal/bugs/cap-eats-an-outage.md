# A site at half of its cap lost the tokens of an outage

**Found by** an independent test of [the fix for caps](caps-are-inexact.md), which had caused it. No release had it.

**How it showed.** After its hub had been away for 10 s, `members` had 4,270 of the site's 9,650 tokens. The receipt gave no reason.

**Cause.** A short update that was sent again started the new head's clock. The long one came right behind it, and found no unused time.

**Fix.** Work may reach back to before the clock began, and the savings go by the longest recent update.

**Test.** `MeterTest.ACapTakesNothingFromTheLongUpdateAfterAnOutage`.
