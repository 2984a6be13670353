# A pipeline with a wholly frozen stage can't join (open)

**Found by** an independent test of the connectors.

**How it showed.** A Megatron-Core pipeline trained only its upper stage. `join` raised on the first stage that the model has no parameter with `requires_grad=True`. With one trained norm there, it joined.

**Cause.** `Inventory` judges a rank's part as if it were the model. Such a rank also steps no torch optimizer, so it would never take part in the ranks' vote.

**Left to do.** Let a rank with only stub optimizers vote from Megatron's own `step`. No fix has been tried.

**Test.** `test_a_pipeline_with_a_frozen_stage_joins` is expected to fail. It uses plain torch stages, and covers only the join.
