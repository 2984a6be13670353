# No alert fired when all pods were pending

**Found by** an independent test of deployment.

**Cause.** Prometheus lists no pod without an address, and `HeadwaterAllDown` knew only targets that fail.

**Fix.** The alert also fires when all of the last day's targets are gone. Firing whenever there is none would page before a run has begun. A rule for each series that vanishes would fire whenever a pod got a new address, so a single missing pod is left to the other hubs' alerts.

**Test.** `test_an_alert_fires_when_all_pods_are_gone_from_prometheus`.

**Cost.** It also fires for a day after a run has been taken down, unless its rules go too.
