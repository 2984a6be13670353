# In C++, `Leave` sent a load that followed a step at a rate of zero

**Found by** an independent test of the clients. The steps left 1.780, the loop loaded its best weights, and the export had their 1.345.

**Cause.** A step with an empty plan that changed nothing was taken for a stale mirror, which `Leave` must read. From that step on, the two loops make the same calls and writes.

**Fix.** Their earlier steps differ. A mirror that may be stale changes only after a plan has asked for the weights. Weights that are trained in place change before that, or with an empty plan.
A loop that has shown only the second is treated as `Step(tokens)` treats it. If a loop has shown both, `Leave` sends nothing and asks for one more call, which says what the change was.

**Considered.** An option for mirrors would make every old loop with a mirror lose its last steps silently. An error for every such change would stop both sound loops.

**Tests.** `Leaving.SendsNoLoadThatFollowsALastStepWhichChangedNothing`, `Leaving.AsksALoopThatMayHaveAMirrorWhatItsLastChangeWas`, and `Ranks.ABusyOneThatBeginsItsStepsHandsInItsPartThoughItsLastStepChangedNothing`.

**Cost.** Two more comparisons in a step, which end at the first changed byte. A mirror that was refreshed unasked, and never when asked, passes for weights in place. So the changelog tells such loops to end with `Step(0, {})`.
