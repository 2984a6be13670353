# The third load of a distributed checkpoint ended the job

**Found by** an independent test of the clients.

**How it showed.** A loop that rolled back with `dcp.load` and `load_state_dict` got an error at the third time, with the advice to use `load_state_dict`.

**Cause.** Such a checkpoint is written into the model before the hook fires, so the call itself changed nothing, and the load counted as unexplained.

**Fix.** A load is explained if the hook has fired since the last step.

**Test.** `test_a_distributed_checkpoint_may_be_loaded_any_number_of_times`.
