# The rounding of a leaving site's last update was never sent

The cause is gone, and this page's fix with it: [a codec no longer holds work back](../residuals.md).

**Found by** the project's own trials of training code: a weight was 0.007 off after ten steps of 0.02, though `leave` confirmed them.

**Cause.** What the codec rounds off an update goes with the next, and the last had none. At 5 bits that is up to a thirtieth of the largest change among 128 neighbours.

**Fix.** The site sends one more upload, of only that rounding. It has no steps and no tokens, so it stays out of the books, the weighing and the size limit, and the
program hears of no receipt for it. The hub adds it unwhitened, with the share of the site's last update. It opens no delta, but goes with the next, or with
one that holds only [what the codecs left](stop-drops-residuals.md). `leave` waits for it as it does for the update.

The weights are read again for it, and the program may have loaded others by then. So the site clears each block that holds more than the codec can have rounded off there,
and the hub refuses a rounding that is larger than its update. To keep the rounding from each seal instead would cost a second coding in every round.

A lossless last update wasn't built: a site whose last step sealed has no update left to send, and with short rounds that is most of them.

**Tests.** `test_a_site_that_leaves_hands_in_the_rounding_of_its_last_update` and `LeavingARounding`. The Python tests that predict weights have the default `lan_bits` again.

**Cost.** `leave` takes one more round, and with a time often one more version. The rounding is itself rounded, to a 900th of the largest change. It is sent only once, so a
hub that restarts just then doesn't get it.
