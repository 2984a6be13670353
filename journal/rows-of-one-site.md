# Rows that only one site trains

Eight sites in two regions each learn their own words. The export ends at a loss of 0.88, where 0.3 to 0.5 would be right. This is
not fixed. What follows is from reading the rule, and no option was measured.

Data-parallel Adam averages gradients before it normalizes them, so such a row moves by a whole update u. Here it shrinks twice:

| Where | Factor | What a cure needs |
|---|---|---|
| A region of n sites sizes the row by the root mean square over all of them | 1 / sqrt(n) | The weight of the sites that moved each row. The two running sums can't tell one mover from n that differ |
| The step averages N regions, of which one moved the row | 1 / N | The same for regions. At 1.2 bits most decoded values are zero, so a zero doesn't say that a row was idle |

With n = 4 and N = 2 that leaves a quarter of the rate, before the outer gain. An idle row is not even zero in an update: weight decay and
Adam's momentum keep moving it. So both cures need a threshold for "moved", and one that errs multiplies a row's step by up to N sqrt(n),
where [any gain at the hub rings](ringing.md). Sites would have to report which rows had a gradient.
