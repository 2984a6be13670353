# Commands pick the one hub that takes no command (open)

**Found by** an independent test of the fixes.

**How it showed.** A hub restarted with both lists of revocations damaged while another was down, so it stayed in doubt. The third was sound. Without `--region`, 9 of 13 calls of `history`, `ledger`,
`members` and `export` failed with the first one's refusal.

**Cause.** `HubFinder::FindServing` goes by a hub's summary, which has the doubt only as a warning's text.

**Not tried.** A field in the summary, by which the finder passes over such a hub. Meanwhile, name a sound hub with `--region`.

**Test.** `test_commands_pass_over_a_hub_that_has_lost_its_lists` is expected to fail.
