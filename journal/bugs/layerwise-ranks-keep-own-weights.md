# With Megatron's layer-wise optimizer in fp32, ranks kept half of their own first weights

**Found by** an independent test of the clients.

**How it showed.** After `join`, 9 of 14 parameters differed between two replicas, so the first gradient came from a half random model.

**Cause.** A layer's owner has no master, and the other ranks have an empty one. `fill_copies` took senders only from among the ranks with masters.

**Fix.** A rank with the whole parameter sends too.

**Test.** `stacks/odd_models.py`.
