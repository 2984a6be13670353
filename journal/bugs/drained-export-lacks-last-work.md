# The export of a long run holds little of its last steps (open)

**Found by** an independent test of the model in the hubs. After 1,300 steps at a constant rate and a drain, the export held 0.08 of the last 20 steps, whose receipts all said applied.

**Cause.** Past 200 steps, or 800 with a decayed rate, the closing version is an ordinary step. The rest is in the momentum, which a resumed run pays out and no export holds.

**Tried.** Always closing on the prediction holds those steps, and makes models worse: in virtual time, constant-rate losses rose from 1.869 to 1.931 and 1.911, and that of a curve fit sixfold.
The running mean is [the better model](../closing-version.md#which-model-to-end-on). It matters where a short last phase has new data, so give that phase a decay or a run of its own.

**Test.** `Limits.KnownBugTheExportOfALongRunHoldsItsLastSteps`.
