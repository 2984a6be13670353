# A second `leave` confirmed work that was in no version

**Found by** an independent test of the clients.

**How it showed.** `leave(5)` timed out with the words "or wait longer". `leave(60)` then succeeded at once, and the export held 0 of the last 10 steps.

**Cause.** Both C++ and Python forgot the outcome, and returned from any later call.

**Fix.** A later call gives [the same `Outcome`](leave-confirms-dropped-work.md), for what it asks: a receipt doesn't pass for a version. Python keeps both answers
before it closes the library. The advice to wait longer is gone.

**Tests.** `Leaving.Again...` and `tests/python/test_leaving.py`. The finder's script would also pass if `leave` always raised, so they show that it doesn't.

**Cost.** `leave` after `close` now raises. A `with` block skips a site that is closed.
