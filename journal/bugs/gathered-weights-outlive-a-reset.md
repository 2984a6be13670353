# FSDP's gathered weights kept their NaN after a reset in a wait

**Found by** an independent test of the clients.

**How it showed.** A step at a pass's end was NaN once, and the loop then evaluated. One NaN became up to ten, and a sound sample was listed as failed.

**Cause.** A pass without gradients leaves the root's parameters gathered. The reset wrote only the shards. A merge in a wait did free the copies, but only FSDP2's.

**Fix.** Every write outside an optimizer's step frees them, for both kinds of FSDP. It costs one more gather.

**Test.** `test_a_reset_in_a_wait_reaches_the_weights_that_an_evaluation_has_gathered`.
