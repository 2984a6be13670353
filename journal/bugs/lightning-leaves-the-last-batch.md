# Lightning never trains a last batch that is alone in its epoch

**Found by** three independent tests of the clients, each as a lead.

**How it shows.** A set has ten batches, a step takes two, and `limit_train_batches` is 9. The tenth batch comes in every later epoch, and no step follows it. The pass stays at 36 of 40 samples, and the testers also saw that batch listed as failed.
With nine or eleven batches, or without the limit, the pass is done.

**Cause.** Lightning makes no step when the data ends before the limit, inside an accumulation. We saw that from outside, and didn't trace it in Lightning. The ledger's answer is true.

**Not built.** The site could pad the epoch with recorded repeats, as it does for a Trainer's last step.

**Test.** `test_a_pass_ends_though_its_last_epoch_is_shorter_than_a_step` is expected to fail.

**Fixed in 0.5.0.** With a limit, Lightning reads no batch ahead, so it sees the data's end too late. Those batches are then all of the next epoch, and `SiteCallback` tells Lightning which is the last.
Making the step ourselves was turned down, since DDP hasn't yet averaged such gradients. The test passes.
