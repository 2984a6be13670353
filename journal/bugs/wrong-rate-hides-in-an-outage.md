# A rate that went wrong in an outage passed the limit (open for one site's long update)

**Found by** an independent test of weighing. A delta of 45 times its peers' size ended an outage unlimited, and the versions' error rose from 0.0023 to over 0.05.

**Cause.** A past was scaled as if all steps agreed, so 400 steps had 57 times the room of 7.

**Fix.** A past grows only as far as the peers' work has, and at least with the root of the steps. A delta also tells the size of its single steps. If that has jumped, its many steps get no room for agreeing. The error now stays at 0.0023.

**Not built.** The root alone would limit a large, sound member whose steps do agree.

**What stays.** One site returns alone with a long update, while its peers' are short. 400 noisy steps at 20 times the rate have the same size as 400 sound steps that agree, and an update tells nothing of its single steps. The site would have to report them.
Or the hub could hold the long update until the site's next one shows its rate, which would miss a rate that was mended meanwhile. Neither has been tried.

**Tests.** `SizeLimit.ARateThatGoesWrongDoesNotHideInLongWork`, and the expected failure after it.
