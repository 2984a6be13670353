# A job couldn't restart from a distributed checkpoint that had its loader too

**Found by** an independent test of the clients.

**How it showed.** Each restart raised that the site had taken batches before its state was loaded. With no workers it started, but `passes_done` then raised that the site had left.

**Cause.** `dcp.load` first calls every `state_dict`, and a `StatefulDataLoader` starts its workers for that. The check counted batches that they had only read ahead.
And only a request for a batch opened the set again after the site's second joining.

**Fix.** The load gives such batches back. `passes_done` and a new iteration open the set again too, and `close` needs no open set.

**Test.** `test_a_state_may_be_loaded_while_a_loader_has_only_read_ahead`. The fix costs nothing.
