# A budget that was put right stayed dead for minutes

**Found by** an independent test of the operator's tools.

**How it showed.** After 3 s at 0.001 Mbit/s, hubs with 1,000 Mbit/s made no version for 90 s.

**Cause.** A dial was paid for in time, at the rate of that moment, and a new budget left that debt as it was.

**Fix.** A wider budget shortens the debt in proportion. [The least budget](thin-budgets-are-overspent.md) now also keeps a dial's debt to
about 1.5 s.

**Test.** `HandshakeBudgetTest.ABudgetThatIsPutRightDialsAtOnce`. The finder's script sets a budget that is now refused, and no longer runs. A copy
that sets the least that is taken, 0.06 Mbit/s, and keeps its limit of 15 s, was run once: the next version came 3 s after the budget was put right.
That copy passes on 98bbdac too, so only the test shows the shorter debt. A second reader's copy first tries the finder's budget: it waits 88 s on 98bbdac, and 3 s now.
