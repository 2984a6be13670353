# After FSDP2's usual load, a site sent only zeros

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** A `fully_shard` site joined, called `load_state_dict(shards, assign=True)` and made its optimizer. All of 200 steps were
`applied`, and its own loss fell to 0.0097. The export's stayed at 0.936.

**Cause.** `Inventory.refresh` never replaced a DTensor, since FSDP shows a gathered copy in its place between passes. So the new parameters
counted as steps, while the library read the dead ones.

**Fix.** Only a plain tensor in a DTensor's place is that copy. Another DTensor is followed. One with another mesh or placement is an
error, and so is a DTensor in a plain tensor's place: the ranks' shares were dealt for the old split.

**Tests.** `test_a_sharded_site_may_assign_its_checkpoint_and_then_make_its_optimizer` and `test_sharding_after_joining_is_named`.

**Cost.** None.
