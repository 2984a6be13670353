# Going on from a checkpoint with another optimizer was stopped as a search for the rate

**Found by** an independent test of the clients. Adam at 0.001, a load of the best checkpoint, and then L-BFGS at its usual rate of 1 raised at once.

**Cause.** The wrapper kept one history of rates for all optimizers with the same first parameter, and a load followed by a doubled rate is a search.

**Fix.** Each class of optimizer has its own history, since their rates can't be compared.

**Test.** `test_another_kind_of_optimizer_may_go_on_from_a_checkpoint_at_a_higher_rate`.

**Since 0.3.0** no search is looked for. That is [a contract](../contracts.md).
