# Commands took one hub's view for the run's

**Found by** independent tests of voters, of deployment and of the operator's tools.

**How it showed.**

- With one of three voters cut off from the others, `status` said "3 of 3 replicas vote", and dropped the warning of a bare majority.
- After that voter had been replaced, `status` said "4 of 3", and `remove-region` removed a real voter in 18 of 45 tries.
- `promote` said that no majority confirmed the ledger, if the hub that it picked was cut off. `restore` failed, or waited out `--wait-s`, if that hub died.
- `members` and `ledger` failed at one hub's damaged entry.

**Cause.** `HubFinder` took whichever hub answered first, and each command had its own retries, or none. There were six such loops.

**Fix.** `AnyHub` replaces them. It has a majority confirm a hub's ledger, asks that hub, and turns to the next on any failure that isn't a refusal.
A command that waits for a change has the ledger confirmed again every 3 s, since a hub that is cut off would say "not yet" for ever. Each wish names the state that it is for, so it may reach several hubs.

`status` must work with no majority, so it asks for no proof. If its first picture shows a hub that knows more, it takes that hub's picture. While there is a leader, only voters that hear one count.

| Option | Outcome |
|---|---|
| Each summary carries its hub's voters | Not built. The regions and the run's health come from the first hub too, and would still be old |
| Skip the proof if the hub hears a leader, as `ledger` did | A hub believes that for 1.25 s after a cut, and one without a vote for 5 s |
| Give up at the timeout | A paused hub uses all of it up. So each hub gets one turn, even after the timeout |
| Pass over a failed region | A head that is cut off from its spare would hide the spare. So it is the address that is passed over |

**Tests.** `tests/cli/test_one_bad_hub.py`. Its hubs talk through relays that the test can cut at once.

**Cost.** `ledger`, `history` and `tensorboard` wait for a confirmation, which takes two or three heartbeats. With no majority, a command that changes the run fails after `--timeout-s`, where it took 4 s.
`remove-region` fails if hubs run without a majority. With no hub to ask, it still goes by the cluster file.

**What is left as it was.** `export` and `backup` take the model from the one region that they were told to use. A hub's own page shows that hub's view.
