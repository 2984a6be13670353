# With an older transformers, a fast member ended early

**Found by** an independent trial of pretraining stacks.

**How it showed.** With transformers 5.0 or 4.57, a fast member ended after its own 100 steps, at 0.15 of its rate. It should have trained on to the end of the run's schedule.

**Cause.** The callback stands around two private methods of the Trainer that came with 5.3, and skipped any method that was missing. The package allowed 4.46.

**Fix.** The callback raises when it is made, if the Trainer lacks any of the methods. The package asks for 5.3 or a later 5.x.
Older releases have their whole loop in one method, to which a callback can't add an epoch.

**Test.** `test_a_release_of_transformers_that_could_not_follow_the_run_is_named`.
