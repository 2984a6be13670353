# A mixture with a Sinkhorn router was exported as a Mixtral

**Found by** an independent test of the training stacks, before any release had Megatron-Core.

**How it showed.** The export loaded in transformers with no warning, and had a loss of 2.190 where Megatron's model had 2.143. With the usual router, both had 1.979.

**Cause.** `moe_router_load_balancing_type="sinkhorn"` sounds like a setting of training alone. But that router also leaves the chosen experts' weights as they are,
where Mixtral scales them to a sum of one.

**Fix.** Such a model keeps Megatron's names, and `save_config` raises and names the setting.

**Left as it is.** With `moe_expert_capacity_factor`, Megatron drops tokens and transformers doesn't. At a factor of 0.5 the losses were 2.84 and 3.04.
Such models are usually served without dropping, so the manual only says so.

**Test.** `mistakes_are_named` in `tests/python/stacks/odd_models.py`.
