# Commands took a hub of the old run for their own

**Found by** an independent test of the operator's tools.

**How it showed.** A run went on from a backup on the old addresses, and one machine that had been down booted the old run's hub. `export` wrote the old run's version 2, `backup --allow-old` saved the old run, and `status` gave its version.

**Cause.** Commands checked the authority and the region's name, which both runs share. Only hubs compared their cluster files. Our first form of [a run's id](../run-ids.md) had the same gap.

**Fix.** A hub names its `backup` and `id` in the handshake, and a dialer that has a cluster file refuses any other. That covers `revoke` too, and a new disk that asks the others who is revoked.

**Test.** `test_no_command_takes_a_hub_of_a_sibling_run_for_its_own` tries eight commands in both directions.

**Cost.** Up to 67 bytes in a handshake. Sites and public readers have no cluster file, so they still go by the address that they are given.
