# Under the chart, the sites of a removed region were never told

**Found by** an independent test of deployment. After `remove-region` and `helm upgrade`, a site still trained alone 40 s later.

**Cause.** The upgrade that brought the new file also deleted the region's pods, before they could read it.

**Fix.** The chart looks up the cluster file that is installed, and keeps a removed region's pods if that file doesn't remove it yet. The next upgrade deletes them. The disruption budget leaves them out, since they are never ready again.
`helm template` can't look anything up, so the value `leaving` names such regions for it.

**Turned down.** Keeping every removed region until a value says otherwise. A run from a backup lists removed regions that never had pods, and each would get a volume.

**Test.** `test_the_sites_of_a_removed_region_are_told_and_the_next_upgrade_ends_its_pods`, with Helm and a stand-in for Kubernetes. The script that found the bug renders without one, and was rerun with `leaving`.

**Cost.** A second upgrade. Until then, the pods restart again and again, and alerts say so.
