# A change of addresses made every head give way to an empty spare

**Found by** an independent test of the operator's commands.

**How it showed.** Two regions got new ports, and were restarted 20 s after the file was in place. By then all three heads had given their stripes to spares, and the run stayed stalled.

**Cause.** Two mistakes met. A head dropped its working connections as soon as it read a new address, where nobody listened yet. And a spare looked for the other regions
at the addresses of its own start, so it reached them while its head didn't. After a change, such a spare could also never have replaced a machine that lost the WAN.

**Fix.** A connection stays until it ends, which that machine's restart brings about. A spare searches with the cluster file that is in force.

**Not taken.** A head could give way only to a spare with the same addresses. But then a machine with a wrong file would never be replaced.

**Tests.** `test_versions_go_on_while_new_addresses_wait_for_their_restart` and `test_a_spare_looks_for_other_regions_at_their_new_addresses`.

**Cost.** None.
