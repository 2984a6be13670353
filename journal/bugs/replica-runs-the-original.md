# A replica of `DataParallel` ran the original model

**Found by** an independent test of the clients, by reading, before the fault was released.

**How it showed.** A replica of a joined model gave the original's output. On several GPUs, as under a Trainer without `torchrun`, that would be a pass on the wrong device. It wasn't run on any.

**Cause.** The wrapper samples a batch through an attribute of the model, which replicas share.

**Fix.** That call looks at which module made it, and runs a replica's own pass.

**Test.** `test_a_replica_of_data_parallel_runs_its_own_weights`.
