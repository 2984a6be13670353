# Commands take one hub's view for the run's (open)

**Found by** independent tests of voters, of deployment and of the operator's tools.

**How it shows.**

- With one of three voters cut off from the others, `status` says "3 of 3 replicas vote", and drops the warning of a bare majority.
- After that voter has been replaced, `status` and `remove-region` may take the voters from its ledger.
- `promote` says that no majority confirmed the ledger, if the hub that it picked is cut off. `restore` fails, or waits out `--wait-s`, if that hub dies.
- `members` and `ledger` fail at one hub's damaged entry.

**Cause.** `HubFinder` takes whichever hub answers first, and each command has its own retries, or none.

**Left to try.** One function that asks hubs in turn until the timeout, and whose answer is either confirmed by a majority or labelled old.

**Test.** `test_status_does_not_count_a_voter_that_is_cut_off` is expected to fail.
