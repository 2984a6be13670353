# A site in a checkpoint hid a load into a new run

**Found by** an independent test of the clients, before the feature was released.

**How it showed.** A job joined a new run, and loaded pretrained weights together with the site as a `Stateful`. It trained on from its random weights, with no error.

**Cause.** `load_state_dict` joins again, which overwrote the load before any check saw it.

**Fix.** It first looks for a load, and raises if the run is new, unless the state is of a later version.

**Test.** `test_a_site_in_the_checkpoint_hides_no_load_into_a_new_run`.

**Cost.** None.
