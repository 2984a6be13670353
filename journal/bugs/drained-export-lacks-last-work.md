# The export of a long run held little of its last steps

**Found by** an independent test of the model in the hubs. After 1,300 steps at a constant rate and a drain, the export held 0.08 of the last 20 steps, whose receipts all said applied.

**Cause.** Past 200 steps, or 800 with a decayed rate, the closing version is an ordinary step. The rest is in the momentum, which a resumed run pays out and no export holds.

**Tried.** Always closing on the prediction holds those steps, and makes models worse: in virtual time, constant-rate losses rose from 1.869 to 1.931 and 1.911, and that of a curve fit sixfold.
The running mean is [the better model](../closing-version.md#which-model-to-end-on). It matters where a short last phase has new data, so give that phase a decay or a run of its own.

Choosing by the run's own evidence was tried too, on 37 runs in virtual time:

- **The alignment** tells the two apart at 8 steps a version, 1.2 bits and a momentum of 0.9: above 0.1 the prediction was never worse. But the optimizer's momentum raises it too. On fast links the mean
  was better at 0.18 and 0.33 (2.098 against 2.125, and 2.448 against 2.531), and with a momentum of 0.98 at 0.61 (2.482 against 2.616).
- **A last phase on new data** is where the prediction gains most: 3.16 against 3.68 after 20 steps of Python. The alignment is then still 0.01, and drift rises by only a fifth to a third.
  The sites' loss shows it, but shows a passing instability in the same way. That wasn't built.

Two more ways were tried, on runs of 1,300 steps at a constant rate, in virtual time, with one seed.

**Adding only the parts of the look-ahead that stand out** in their tensor, by value or by row. It gains a fifth of what the prediction gains on new data, and spoils a job with little noise:

| Job | The mean | The prediction | Values over 2 deviations | Rows above the median |
|---|---|---|---|---|
| `transformer` | 1.770 | 1.815 | 1.771 | 1.770 |
| The same, ending on 20 steps of Python, judged on Python | 3.903 | 2.972 | 3.748 | 3.729 |
| `curves` | 6.3e-5 | 4.6e-4 | 3.4e-4 | 3.1e-4 |

**Choosing by how well the regions' last 20 steps agree.** Their correlation was 0.42 to 0.63 after a last phase on new data, and 0.11 to 0.30 in most other runs. But it was 0.55 with 12 sites in a region and
0.90 to 0.95 with a momentum of 0.98, and there the mean was better by 0.06 to 0.10. A run of one region has no such number.

**Fix.** For a time we called this the rule's nature, and pinned it with a test. But confirmed steps belong in the export. [Every run now closes on its prediction](../closing-version.md#always-closing-on-the-prediction), which deletes six thresholds.
`drain` names the version before, which has the running mean.

**Tests.** `Limits.TheExportOfALongRunHoldsItsLastSteps` and `test_one_region_exports_the_sum_of_its_steps_at_any_pace`.

**Cost.** After a constant rate, the export's loss is 2% to 4% higher in language models, and six times in a curve fit.
