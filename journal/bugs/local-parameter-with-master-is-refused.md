# `local=` couldn't name a parameter that had a master

**Found by** an independent test of the clients.

**How it showed.** Under DeepSpeed and Megatron-Core, `join` complained of `masters=`, which the user hadn't given.

**Cause.** Both connectors give every master, and the inventory took only those of shared parameters.

**Fix.** A parameter of any role may have one. A site's step ends with the last flat tensor that isn't all local.

**Test.** `stacks/roles.py`.
