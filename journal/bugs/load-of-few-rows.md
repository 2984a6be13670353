# A load of a few rows went out as work

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** A site trained 8 rows of 5,008, restarted, and loaded a checkpoint that was 80 steps old. After 30 more steps the rows were at
0.208. They had been at 0.202, and should have gained a tenth.

**Cause.** The hook of `load_state_dict` was believed only if one of the 64 sampled values of a tensor had changed.

**Fix.** When the hook fires, the bits of each parameter are summed, and again before the next step. A trained tensor whose sum has changed
was loaded, even if its samples show nothing. Until the first step the first sum is that of the join, because `torch.distributed.checkpoint` writes before the hook fires.

Comparing with the library's copy was the other way. It came [later](swap-back-drops-steps.md), and doesn't do alone: a rank has only its share of that copy, it lags between two optimizers, and a device keeps it in another form.

**Tests.** `test_a_load_of_a_few_rows_never_moves_the_run`, and `test_a_few_rows_may_be_swapped_out_and_back` against false alarms.

**Cost.** One pass over the weights at a join, and two at a load. A write that no hook announces has [a page of its own](unannounced-changes-pass-as-work.md).
