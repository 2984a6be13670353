# The adaptive beat slowed at a constant learning rate

**Found by** [a run of 960 sites](../separate-machines.md), whose drift fell to 0.7 of its peak. In virtual time, with 100,000 values, it didn't repeat.

**Cause.** Drift is a delta's size over the root of its steps, and was taken for the learning rate. It also falls when versions get shorter or sites agree less.
Doubling the period for 300 steps left 96 sites at 0.89 of the peak.

**Fix.** The ledger also follows the size of the sites' own steps, and the beat goes by whichever has fallen less. Going by that size alone had cost 0.004 of loss in a decay.
The run of 960 sites was not repeated.

| The stand-in of 100K values, 9 sites, 1,200 steps | Loss before, now | Bits a value before, now |
|---|---|---|
| A decay, seed 1 | 2.0203, 2.0191 | 162, 165 |
| A decay, seed 2 | 2.0136, 2.0139 | 166, 163 |
| A constant rate | 2.0261, the same | 188, the same |

**Test.** `Beat.DoesNotStretchAtAConstantRateAfterLongerVersions`.

**Cost.** 15 bytes in each ledger entry.
