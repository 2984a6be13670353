# A site with 33,000 tensors never got an update through

**Found by** an independent test of the clients. With 40,000 tensors and reported decay, no update was applied in 100 steps, and the hub removed the site 179 times for an oversized frame.

**Cause.** An offer has 4 bytes of decay for each tensor. A model may have 100,000, but a site's headers after its hello were limited to 128 KiB.

**Fix.** The limit is 512 KiB, and the build checks it against the limit on tensors. The head's order to its stripes repeated those bytes for each update, and now has one sum.
Decay that was reported twice in a step could make an offer invalid for ever too. It can no longer add up to that.

**Test.** `test_a_site_with_very_many_tensors_may_report_decay`. **Cost.** A site's connection may hold 384 KiB more.
