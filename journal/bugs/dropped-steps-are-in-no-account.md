# Steps that were dropped with a refused update were in no account

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** After three outages by an expired credential, `members` had 240,300 of the 240,700 tokens that a site had stepped. The lead was a gap of 19,000 to the site's peers. That one was
not reproduced as a loss: sites' own counts differed by up to 31,000 on busy cores, and only the steps below were missing.

**Cause.** A site that hears of a refusal or a restore drops the steps that it has made since its last update. They were in no update, so no hub heard of them.

**Fix.** The site reports them with its next update, as it does what a crashed hub lost, and they count as refused.

**Test.** `test_the_books_have_the_steps_that_were_dropped_with_a_refused_update`.

**Cost.** None. They are still missing if the site sends no further update.

Two earlier scripts compare `members` with the fates of a site's updates. They now find more refused tokens there, by 96 and 320, presumably since these steps are in no update.
