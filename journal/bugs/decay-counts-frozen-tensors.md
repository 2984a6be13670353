# A site with weight decay was refused if its frozen tensors weren't the first site's

**Found by** the developers, while checking an upgrade from the first release with AdamW.

**How it showed.** At its first update: "its weight decay isn't a share from 0 to 1 for each tensor and step". It took only `local=` on a frozen tensor at one site and not at another,
or any frozen tensor in a run from the first release.

**Cause.** A site reports a share for each tensor of its own layout, also for those that only have a fingerprint. The hub wanted exactly as many as version 0 has.

**Fix.** It wants one for each tensor that has values. The others come last, and were never read.

**Test.** `test_sites_with_weight_decay_need_not_all_keep_a_frozen_tensor_local`.
