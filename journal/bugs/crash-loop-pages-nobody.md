# One hub's crash loop silenced the alert for no versions

**Found by** an independent test of the operator's tools.

**How it showed.** After 135 s without a version, the least `headwater_version_age_seconds` had never passed 58 s.

**Cause.** A hub that started took the version on its disk for new, and the rule takes the minimum.

**Fix.** Until a hub has seen a version come, the metric goes by the time in that version's ledger entry. After that it goes by its own clock, so a
leader's wrong clock pages nobody for long.

**Test.** `test_a_restart_does_not_make_the_newest_version_young` in `tests/cli/test_looking.py`, and
`Metrics.TheLeadersClockDatesOnlyAVersionThatWasNotSeenToCome`.
