# After `uncap` and an upgrade, no pod could start

**Found by** an independent test of deployment.

**Cause.** The chart rewrites caps as an inline table, and skipped an empty one. Its replacement of text also changed a site's name that had `":` in it.

**Fix.** The chart writes the table pair by pair, whenever the key is there. It costs nothing.

**Tests.** `test_pods_take_the_file_after_a_regions_last_cap_is_gone` and `test_a_capped_sites_name_stays_as_it_is`.
