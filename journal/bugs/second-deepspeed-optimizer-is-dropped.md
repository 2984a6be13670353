# `join` dropped a second DeepSpeed optimizer

**Found by** an independent test of the clients.

**How it showed.** A body and a head each had an engine. A second site's 30 tiny steps raised the export's loss from 0.003 to 0.07.

**Cause.** Only the first optimizer's masters got the run's weights. The second's wrote the site's own first weights back, and that went out as work.

**Fix.** `Zero` takes the masters of all. It refuses a parameter that has the marks of a DeepSpeed optimizer which wasn't given.

Taking the masters alone isn't enough with several ranks. A merge comes in the last engine's step, when the others have made their all-gather, so their parameters would lack other ranks' parts of the merge.
They now gather again after each merge.

**Test.** `stacks/roles.py`.
