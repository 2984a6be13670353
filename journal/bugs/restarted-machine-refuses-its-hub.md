# A machine that restarted during a change refused its own hub

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A new `lan_bits`, `model_bits`, `own_share` or `checkpoint_every` was installed, to be taken by one hub after another. A head or a worker that crashed before its hub's turn
came back with the new values, and the hub stayed down until its other machines were restarted.

**Cause.** A worker refused a head whose values differed from its own.

**Fix.** A worker takes these four from its head, which already sent them. What all hubs must agree on is still refused.

**Test.** `test_a_machine_that_crashes_after_a_change_is_installed_comes_back`.

**Cost.** None.
