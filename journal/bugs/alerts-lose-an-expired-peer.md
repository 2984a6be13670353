# Alerts lost sight of a peer once its credential had expired

**Found by** an independent test of the operator's tools.

**How it showed.** `HeadwaterCredentialExpiring` resolved when a site's credential expired, and no alert was left. `headwater_peer_refusals_total` stayed 0 beside an expired hub.

**Cause.** The metric knew only connected peers. An expired one is turned away in the handshake, below the code that counted refusals.

**Fix.** A peer that was refused as expired stays in the metric and in `status` for 30 s, and counts as a refusal. `HeadwaterLossSpike` now passes over a hub without a leader, which would
keep the page going after a restore. That one was shown only with `promtool`.

**Tests.** `test_a_peer_whose_credential_has_expired_stays_in_the_metrics`, and the spike's case in `alerts_test.yml`.

**Cost.** None. A site that has stopped dialling raises no alert, and neither does an operator's credential that isn't in use.
