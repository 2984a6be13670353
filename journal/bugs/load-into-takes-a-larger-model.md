# `load_into` took a larger model that needed no gradients

**Found by** an independent test of the clients.

**How it showed.** A third layer stayed random, with no error.

**Cause.** Only extra parameters that were trainable counted, which left room for local ones.

**Fix.** Any extra parameter is refused, unless the new `local=` names it.

**Test.** `test_a_version_goes_into_the_runs_model_in_any_form_and_into_no_other`.
