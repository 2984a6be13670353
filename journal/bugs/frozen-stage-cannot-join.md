# A pipeline with a wholly frozen stage couldn't join

**Found by** an independent test of the connectors.

**How it showed.** A Megatron-Core pipeline trained only its upper stage. `join` raised on the first stage that the model has no parameter with `requires_grad=True`. With one trained norm there, it joined.

**Cause.** `Inventory` judges a rank's part as if it were the model. Such a rank also steps no torch optimizer, so it would never take part in the ranks' vote.

**Fix.** Only a site whose ranks all train nothing is refused. A frozen rank takes part through an optimizer over its frozen parameters, and `join` raises if it has none, since the others would wait for it.
For Megatron-Core, `join` makes that optimizer, and steps it after each of Megatron's steps. Such a rank never says that a step trained, so the others' skip still counts. It costs nothing.

**Wrong guess.** Megatron gives such a stage no stub, but a real optimizer with empty groups.

**Tests.** `test_a_pipeline_with_a_frozen_stage_joins` and `test_a_megatron_pipeline_with_a_frozen_stage_trains_as_it_does_alone`.
