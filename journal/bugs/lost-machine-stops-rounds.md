# One lost machine stopped its region's rounds until the whole model had crossed the LAN

**Found by** [both runs of 13B values](../thirteen-billion.md). An independent test then showed it on one machine, with 2M values on a LAN of 3.3 Mbit/s.

**How it showed.** No round for 23 s after a worker's restart, where the lab allows 20. At 2.4 Mbit/s the hub gave the gift up, the site fetched the whole model, and no round came in 59 s.

**Cause.** Every shift dropped the regional model on all stripes, and the wait for the gift had a fixed end.

**Fix.** Survivors keep that model, only the lost stripe is given, and sites get patches that they check. [The design](../kept-rounds.md) has the options, the wrong guesses, the numbers and the cost.

**Tests.** `test_only_the_stripe_of_a_lost_machine_moves_between_a_site_and_its_hub` fails without the fix. `Shifts.*` bound each stripe's bytes, for seeded faults and ranks at different rounds.
`GiftWait.*` and `ModelTrail.*` test the rules.
