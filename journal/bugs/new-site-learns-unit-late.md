# A site that joined just after a run's first work learned the unit late

**Found by** the review of [checks that were loosened](../loosened-checks.md).

**How it showed.** In 6 of 12 runs, a new site's `progress.unit` was empty after `join`, though an earlier site already had it. Until the unit came, a step in another one wasn't refused.

**Cause.** Sites that join share one copy of the regional model, which is kept for up to two further rounds. Its label has the progress of its own round.

**Fix.** A new site begins at no model from before its hub had the unit, or version 1 (`ModelFeed::OldestVersionToBeginAt`).

**Tests.** `ModelFeed.ASiteThatJoinsJustAfterTheFirstWorkGetsTheRunsUnit`. `test_a_site_with_another_unit_is_stopped_before_it_sends_anything` is strict again.

**Cost.** In those few rounds, a join may fetch a model that it could have made from its own first weights.
