# `export --repeat-tied` lacked a Megatron model's tied head

**Found by** an independent test of the clients.

**How it showed.** A strict `load_state_dict` missed `lm_head.weight`.

**Cause.** Both stages' copies were renamed to the embedding, and a single stage has no tensor for the head.

**Fix.** A `Place` may name aliases, and the connector names the head.
The strict load then showed a second fault: a fused matrix's own name had become an alias of its first part. A tensor with parts now gives no alias.

**Test.** `stacks/odd_models.py`.
