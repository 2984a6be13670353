# A part that no rank had counted as trained

**Found by** an independent test of the clients.

**How it showed.** Both ranks passed `part=(0, 2)`. The done pass lacked 128 of 256 samples.

**Cause.** Each rank checked only its own argument.

**Fix.** The ranks compare their parts, and raise unless each part has a rank.

**Test.** `loading_ranks.py`.
