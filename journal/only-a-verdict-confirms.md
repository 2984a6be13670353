# Only a verdict confirms

## The problem

A plain `leave()` succeeded on a receipt. A receipt only says that the hub has put the update into a delta, and that delta can still be lost.
A script killed the hub just after each of three such calls. All three programs exited with 0, and no version had their last work.

Earlier fixes had tried to make a receipt safe, by having the hub foresee the verdict. They held receipts back for old work and after a pause, marked others
as unchecked, and leased the run's newest version to the regional tier. No hub can foresee its own crash, so none of that could close the gap.
The books had the same fault: sites reported lost tokens to the next hub, which [failed if the site ended first](bugs/refused-tokens-vanish.md).

## The options

| Option | Result |
|---|---|
| Keep receipts as they were, and tell users to pass a time | The default loses work |
| Make a receipt wait for the hub's disk | Not built. A cut would still make the work stale, and each round would wait for a write of the model |
| **Wait for the verdict** | Chosen. The script's three programs now exit with 0 and `applied`. The lease, unchecked and held-back receipts, and the reports of lost tokens are deleted |

The books now count only what the ledger judged. `members` gives the number of each hub's restarts, which are the times when work can have been lost unseen.

## How long it waits

A fixed minute would fail every job whose versions take longer. A limit from the gaps that a site has seen is unknown in a short job, and huge after an outage.
So the leader tells hubs its period, and each call to a site passes it on. The limit is a minute and ten periods. Ten is a guess with slack: a verdict needs two or three.

Every job ends this way, so the usual wait matters too. These are the seconds of five calls of `leave(60)` in a row, with three hubs on loopback and 100,000 values:

| Case | 0.2.0 | Sealing early | And no wait for idle regions |
|---|---|---|---|
| Default beat, the run's first version | 4.33 | 4.30 | 0.05 |
| Default beat, later ones | 0.02 to 0.43 | 0.03 to 0.41 | 0.04 to 0.05 |
| `beat = 5`, while another site trains | 4.11 to 9.03 | 0.03 to 5.03 | 0.02 to 0.03 |

A hub reports the delta that a leaving site waits for, and the leader has all regions seal at once. At first the hub reported it only while it was open.
A delta that then missed its early cut waited for the beat, which is the 5.03. The report now lasts until the verdict.
The leader doesn't hurry for a hub that lags, since early versions would only make that hub's work older.

The other waits were timers that count a region as working: for 5 s after a run's start, and for a second after its last delta. They no longer hold up a site that leaves.

## An error at the program's end

Python ignores what an `atexit` handler raises. `os._exit(1)` in the handler would skip the other handlers, which flush logs and queues.
So the library registers a C exit handler, which turns a code of 0 into 1 after the interpreter has ended. A forked `multiprocessing` worker runs no such handler,
so there the library wraps `os._exit`. A `Pool` ignores its workers' codes, and only the logged error shows.

C++ has no such end. A destructor can't report a failure, or know whether the program ends well, so destroying a `Site` is like `close()`.

## Costs

- A job that ends during an outage now waits out its limit and fails, where it used to exit with 0 and perhaps lose its work.
- Each site that leaves may cause one version sooner than the beat would.
- `members` no longer adds up to a site's steps after a refusal or a crash.
