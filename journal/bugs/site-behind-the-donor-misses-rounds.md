# Open: a site that is a round behind at a shift misses the next rounds

**Found by** a lab run for [kept rounds](../kept-rounds.md), in one of two runs with six sites on 6 Mbit/s, of which three were paused at the fault.

**How it shows.** Five sites had the new shift's model after 6 s. The sixth had missed the last difference, and needed 17 s. The lab's check of P5 then fails, since a running site was in no round for over 6 s. Such sites used to need 36 to 39 s.

**Cause.** The missed difference of the lost stripe is gone, so the site fetches that stripe's values. Meanwhile the rounds go on, and fill the hub's links.

**Not tried.** Rounds could wait for that site, but a slow site would then stop its region. Or the donor could keep its last differences, and give those too.

**Test.** `Shifts.KnownBugASiteThatIsARoundBehindTheDonorFetchesNoWholeStripe` is expected to fail. It counts that site's bytes, since the missed rounds depend on the network.
