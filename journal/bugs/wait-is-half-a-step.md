# A site that had waited for samples trained on from old weights

**Found by** an independent test that recorded a run, and one of the clients.

**How it showed.** A site waited at the end of a set while the run made 120 versions. Its next update was refused as stale. After shorter waits, updates kept 0.19 to 0.5 of their work, and their samples counted as done. A site that was revoked during a wait never said so.

**Cause.** A wait only sealed or reset. It didn't merge, and only a step looked at a refusal.

**Fix.** A wait in which the version changed ends with a merge. `Take` tells a refused site that nothing is on its way, and Python raises the refusal.

**What went wrong.** The first form merged only if the wait ended with a batch. Its tests passed, but the first case didn't: there the set ends, and the loop goes on to another.
That form also judged the weights, to keep a clamp that followed the last step. An independent test swapped an average in across `remain`, and the job was stopped for its loads. The site now merges only if the weights equal its copy.

**Undone for NumPy.** An independent test of this fix had a loop that computes on its own copy, as with JAX, and reads the arrays back after each `step`. Its next step wrote the old weights over the merge, which erased the other sites' confirmed work.
That is worse than a refused update, whose samples come again. Until the merge, such a loop and one that works in place make the same calls and writes. Afterwards they differ only by the merge's size beside a step, and a small merge would be lost unnoticed.
Hiding the merge until the next step would pass a stale step for fresh. A PyTorch optimizer steps the very tensors that the site merges into, so the fix stays there.

**Limits.** There is no merge while the loop holds a batch of another set, or has called the model with gradients on, since it may be between a forward and a backward pass. Nor is there one after such an edit, or if another thread takes the batch. That update may still be stale, and its samples then come again.

**Tests.** `test_waits.py`, `test_torch_waits.py` and `test_all_ranks_have_the_runs_model_after_a_wait_for_samples`.

**Cost.** One merge for each such wait.

**Ended for NumPy in 0.5.0** by [a statement](../statements.md): with `merge_early=True`, `before_update` merges after a wait.
