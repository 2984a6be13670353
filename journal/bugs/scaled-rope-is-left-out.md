# `save_config` left out a scaling that the job had applied to RoPE's table

**Found by** an independent test of the clients.

**How it showed.** The loaded export's frequencies were up to 8 times the site's.

**Cause.** It believed the model's flag, and didn't look at the table.

**Fix.** It judges by the table alone, and raises for a scaling that transformers lacks.

**Test.** `stacks/odd_models.py`.
