# The books lost refused tokens in a hub's crash

**Found by** two independent tests, one from outside and one of the values.

**How it showed.** Updates were refused, and the hub was killed before its next delta was judged. `members` gave 544 refused tokens, where the site's fates had 640.

**Cause.** The hub booked them only in its open delta, and the site forgot them at the receipt.

**Fix.** A refusal names the delta that books it. The site awaits that delta's verdict, and reports the tokens again if it was lost. It cost nothing.

**Test.** `SessionTest.ReportsRefusedTokensAgainIfTheirBookingIsLost`.

**What is left.** A head without an incarnation names the one that it expects. If it dies before any grant and its successor gets that number, those tokens are still missing.
