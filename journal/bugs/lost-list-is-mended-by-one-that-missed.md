# A hub that had lost its revocations took an incomplete list for whole

**Found by** an independent test of the fixes, from the code.

**How it showed.** West was down when a site was revoked. North then lost both copies of its list, swapped with west, took west's empty list for whole, and admitted that site.
Looking for the same mistake found two more. A machine that started asked only until one other had answered. And `headwater revoke` from a second copy of the run's folder said "in force"
of a hub that lacked a line which the command had just learnt from a slower hub.

**Cause.** Each took one machine's list for all that the run knows.

**Fix.** After its start or a failed swap, a machine asks every region until that has answered. A list in doubt is trusted only once all other regions have. `revoke` delivers again while its list grows.
A hub that can't save its list still passes it on.

**Test.** `test_a_hub_that_has_lost_both_lists_is_not_mended_by_one_that_missed_a_revocation` and `test_revoke_hands_every_hub_the_lines_that_it_learns_from_another`.

**Wrong guess.** A site named `-` would have the shared credential's key in the list, but a name must begin with a letter or a digit.

**Cost.** While a region is down, a hub that has lost both copies needs `headwater revoke DIR`, and `status` says so. Beside a silent region, a start holds sites for the full 2 s. The swaps of a start keep to 0.25% of the budget,
so on thin links most come after those 2 s.
