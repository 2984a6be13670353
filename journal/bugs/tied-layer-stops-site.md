# A DeepSpeed pipeline couldn't join if its tied layer had a parameter that wasn't tied

**Found by** an independent test of the clients.

**How it showed.** `join` said that the learned positions differed between ranks.

**Cause.** DeepSpeed builds the whole layer on each stage under one name, and ties only `tied_weight_attr`.

**Fix.** A later stage's other parameters get the suffix `.copy1`. Keeping them local was turned down: the last stage may be the one that trains them, as with a head's bias, and the export would silently lack that.

**Test.** `stacks/roles.py`.
