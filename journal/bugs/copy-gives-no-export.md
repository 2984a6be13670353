# `verify --export` couldn't read a copy of any stripe but 0

**Found by** an independent test of the operator's tools.

**How it showed.** The runbook, and the refusal of a first start, say to save a spare's copy with that command. For `copy-1` it said that the folder holds no stripe, which invites deleting a run's last copy. For `copy-0` it wrote the model, and then called the disk damaged.

**Cause.** `verify` read a copy as if it were a store. A copy has no acceptor, and only stripe 0's has a file that names its owner. The advice had been tried only with one stripe.

**Fix.** A copy's stripe comes from its folder's name, and its owner from the other disks. The ledger's digests still check every payload. A spare's data folder stands for all of its copies. At first it stood only for the stripes that no disk had, and an independent test showed a replaced head's old disk hiding a newer copy.
`restripe` takes no copies, and a plain `verify` only those that are named. The first form refused those too, which broke an earlier independent test.

**Test.** `test_a_spares_copies_give_the_model_that_the_lost_disks_had`. The fix costs nothing.
