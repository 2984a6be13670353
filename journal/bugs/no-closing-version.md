# An export lacked the last work, for want of a closing version

**Found by** two of the project's tests, which were then changed to avoid it. An export of a short run held 0.30 of its steps.

| Cause | Fix |
|---|---|
| A region was idle only once all of its sites had left | A site that has never trained doesn't count, nor one that has left a call unanswered for 10 s and four of its steps |
| `export` could ask before the leader had heard of the last `leave` | It asks again for half a second, unless two more versions show that the run goes on |
| Only the process that had had work applied owed a closing delta | The leader sees in the ledger that the newest version is no closing one. If no hub owes a delta, it makes a version without any |

**Test.** `test_a_site_that_only_follows_the_run_does_not_keep_it_from_closing`, `Rounds.AreAtRestOnceNoSiteTrainsThoughAllStay` and
`tests/cli/test_closing.py`. Both changed tests are as strict as they were at first.

**Cost.** An export takes up to half a second longer. A pause of all sites for over 10 s makes a closing version.

A restarted hub can't tell a run that has ended from one whose sites are about to dial again, and closing at every such start would clear a young job's
momentum. So after a crash the leader waits 5 s for a site to train, and an export waits with it. A run that an earlier release left unclosed is closed only by a drain.
