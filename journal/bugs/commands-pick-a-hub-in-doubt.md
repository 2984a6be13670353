# Commands picked a hub that couldn't do what they asked

**Found by** an independent test of the fixes. Looking for the same mistake gave the other cases.

**How it showed.** All without `--region`, and with a sound hub at hand:

- A hub restarted with both lists of revocations damaged while another was down, so it stayed in doubt. 9 of 13 calls of `history`, `ledger`,
  `members` and `export` failed with its refusal, and its `/readyz` said 200. If only a worker was in doubt, `export` failed.
- A hub had the newest version, and was still fetching a pinned one. `export --version` said that the hub didn't hold it, and `restore` would have waited for the fetch.

**Cause.** `HubFinder` went by a hub's summary, which has the doubt only as a warning's text, and nothing of kept versions.

**Fix.** A hub's answer says why it or a stripe's machine takes no command, from the same call that refuses them, and which versions it holds. The finder passes over a hub that would refuse.
For `export --version`, `pin` and `restore` it prefers one that has the version. `export` also prefers a hub that hears a leader, as one whose disk hangs doesn't; that has no test.
`/readyz` is 503 at a machine in doubt, and at its head if it holds a stripe.

**Tests.** `test_commands_pass_over_a_hub_that_has_lost_its_lists`, and `test_a_kept_version_is_asked_of_a_hub_that_has_fetched_it`.

**Cost.** A command that can ask only a hub in doubt fails after `--timeout-s`, and no longer at once. If no hub that answers has the version, it waits up to 3 s for those that don't answer.
