# A save right after a sparse model's load made that load pass as work

**Found by** an independent test of [the fix for such loads](unannounced-changes-pass-as-work.md).

**How it showed.** A loop that trains three rows went back 30 steps through `.data`, and called `state_dict` before its next step. The export lost those 30 steps.

**Cause.** A load counts as one only if the weights have been away from that save for two steps. The second save noted them as just seen.

**Fix.** [Every step is noted](unannounced-changes-pass-as-work.md), and a `state_dict` no longer matters. That costs a sparse model a pass over its weights at each step.

**Test.** `test_a_load_of_a_few_rows_through_data_never_moves_the_run[state_dict-True]`.

An independent test measured the pass over a sparse model: word2vec with tables of 1M rows of 128 values takes 76 ms of CPU a step, where it took 3.7.

**Since 0.3.0** this check is deleted, and a load of a few rows through `.data` falls under [a contract](../contracts.md).
