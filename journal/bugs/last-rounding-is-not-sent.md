# The rounding of a leaving site's last update is never sent (open)

**Found by** the project's own trials of training code: a weight was 0.007 off after ten steps of 0.02, though `leave` confirmed them.

**Cause.** What the codec rounds off an update goes with the next, and the last has none. At 5 bits that is up to a thirtieth of the largest change among 128 neighbours, in one update.

| Considered | Why it wasn't built |
|---|---|
| A lossless last update | A site whose last step sealed has no update left to send, and with short rounds that is most of them. And all sites leave at once, with 6 times the bytes for the hub to stage |
| One more update, of no steps, added as it is with the site's last share | This would mend it. But receipts, fates, the books, the weights and a delta's share all assume that an update has steps |

**Test.** `test_a_site_that_leaves_hands_in_the_rounding_of_its_last_update`, which is expected to fail. The Python tests that predict exact weights use `lan_bits = 32` for this reason.
