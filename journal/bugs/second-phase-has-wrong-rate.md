# A Trainer's second phase had a wrong rate

**Found by** an independent test of the clients.

**How it showed.** In three ways:

- From a checkpoint without an optimizer, a phase that asked for 0.002 trained at 0.04.
- With `reduce_lr_on_plateau`, the phase kept the first phase's last rate, which was zero.
- From a checkpoint of 0.2.0, or with a new rate only in the user's own optimizer, it kept the old peak.

**Cause.** The callback first ran after the load. It scaled the loaded rates by new over old `learning_rate`, without knowing what had been loaded.

**Fix.** The scheduler and the groups' settings are noted before the load, and a new phase gets them back. It is then the job of a site without a checkpoint, but for the optimizer's moments.

**What was turned down.** A first draft wrapped the Trainer's `create_scheduler` in `on_init_end`. A callback that `add_callback` adds never gets that call. And under DeepSpeed, transformers calls the method on a copy of the Trainer,
where a wrapper would still be bound to the original. So two methods of the class are wrapped, once. They do nothing for a Trainer without the callback.

**Cost.** With an optimizer of the user's own, `learning_rate` no longer scales its rates. A new phase also takes its new weight decay and betas.

**Test.** `test_a_drawn_second_phase_has_the_rates_of_the_same_job_alone`.
