# Work from a long cut

## The problem

A region that was cut off for more than S versions lost all that it did meanwhile. An earlier study found nothing to choose between
keeping and dropping it, but its regions read parts of one dictionary.

## Options

Four regions of two sites read an English dictionary, C++, a German dictionary and Python. The English one is cut off. The rate decays over
1,200 steps, at 8 steps a version. Each cell is the final mean loss of the four kinds, and then that of English.

With the product's rule in virtual time (`bench/run rule cuts`), as means of three seeds:

| Cut | Dropped | **Rebased with the discount, (S + 1) / (age + 1)** | Rebased whole |
|---|---|---|---|
| 8 versions, from step 400 | 2.300, 2.244 | 2.295, 2.245 | 2.297, 2.239 |
| 38 versions, from step 400 | 2.308, 2.292 | 2.308, 2.287 | 2.315, 2.262 |
| 25 versions, from step 800 | 2.314, 2.366 | 2.312, 2.345 | 2.330, 2.280 |

With a PyTorch copy of the rule, for the last of those cuts, as means of two seeds:

| | Mean, English | The mean loss rose by up to |
|---|---|---|
| No cut | 2.293, 2.229 | 0.003 |
| Dropped | 2.310, 2.350 | 0.010 |
| Rebased at 0.3 | 2.307, 2.316 | 0.010 |
| Rebased whole | 2.326, 2.262 | 0.010 |
| The same, spread over 8 versions | 2.335, 2.252 | 0.015 |
| Twice that | 2.431, 2.218 | 0.093 |
| Rebased whole, less its part along the others' progress | 2.321, 2.253 | 0.010 |
| Dropped, and then 1.5 times the share for as long as the cut | 2.315, 2.287 | 0.010 |
| The same with twice the share | 2.326, 2.250 | 0.013 |

## Choice

Nothing wins the lost time back. Whatever gives the cut region's text more takes it from the others, and past about a third of the work the
mean gets worse. The discount is never worse than dropping, gives a little back to the region's own text, and is the rule that
[all old work](../docs/concepts.md#what-work-weighs) already has. So it is the default. By 38 versions it gains almost nothing, so refusing work from about there on costs little.

In all 27 runs of the first table, the mean loss never rose by more than 0.012 over its best so far, and as much when the work was dropped. So the rebase adds no spike.
