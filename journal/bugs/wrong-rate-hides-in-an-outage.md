# A rate that went wrong in an outage passed the limit

**Found by** an independent test of weighing. A delta of 45 times its peers' size ended an outage unlimited, and the versions' error rose from 0.0023 to over 0.05.

**Cause.** A past was scaled as if all steps agreed, so 400 steps had 57 times the room of 7.

**Fix.** A past grows only as far as the peers' work has, and at least with the root of the steps. A delta also tells the size of its single steps. If that has jumped, its many steps get no room for agreeing. The error now stays at 0.0023.

**Not built.** The root alone would limit a large, sound member whose steps do agree.

**One site that returns alone** has a long update, while its peers' are short. 400 noisy steps at 20 times the rate have the same size as 400 sound steps that agree, so the update can't tell.
A site now measures each step on a sample of its weights, and offers the root mean square. The PyTorch wrapper already had such samples, also from a device.
The steps must be over 5 times both the site's earlier ones and its peers', so a warm-up during the outage is no jump.

**The fix's own bugs,** which an independent test found. We had let the peers' largest size stand in for them while they were away. After a crash early in a shared warm-up, the first site to return was then limited to 0.04, so we took that back.
And the second update of a warm-up can have steps 5 times those of the first, so single steps now count only in work of over 45 steps.

Holding the long update until the next one shows the rate was not built. It would miss a rate that was mended meanwhile, and a site that leaves.

One of three sites of a small transformer made 300 steps while its hub was down, and returned first. These are the losses 80 steps later, from one run each, with the build that still judged a site whose peers were away:

| Its rate, and the step of the crash | The loss at the crash | Before the fix | Now |
|---|---|---|---|
| The usual one, at 100 | 2.69 | 2.178 | 2.178 |
| 50 times, at 700 | 1.91 | 2.872 | 1.881 |
| 20 times, at 100 | 2.69 | 2.258 | 2.435 |

In the last row the model was so young that even the wrong steps helped. The limit drops them, as it would have without the outage.

**Cost.** About 64 values are read at each step of a NumPy or C++ loop, and again after a merge.

**What stays.** A long update passes if no peer is at work when it comes. Its steps may as well be those of a warm-up that all sites share. Holding it until a peer is back is untried.
A C++ loop with `overlap` or a stale mirror doesn't show its weights at each step, so its long update is judged as before.

**Tests.** `SizeLimit.ARateThatGoesWrongDoesNotHideInLongWork` and the three after it, of which two are expected to fail. On real hubs, `test_a_rate_that_goes_wrong_in_an_outage_is_limited_once_peers_are_back` passes, and the test after it is expected to fail.

**Ended** in 0.5.0. [The recipe](../recipe.md) replaced the size limit, and the tests above went with it.
