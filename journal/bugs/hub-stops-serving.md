# A hub that had begun to serve stopped again

**Found by** a run of `make test` on an idle machine.

**How it showed.** `test_history_thins_out_and_a_pin_outlasts_it_and_a_lost_disk` failed, and 7 times of 50 on busy cores. A hub with a new
disk listed a pinned version, and a moment later refused to export it: "it has yet to check its version 69 against a majority's". `/readyz`
and `status` went back in the same way.

**Cause.** A digest covers only the weights, so a model that was loaded from checkpoint N is in doubt again at N + 1, where wrong momentum
would show. Readers and commands were answered only while the newest applied version was beyond doubt.

**Fix.** `Head::served` is the one rule: the newest version that is known to be right, and no older than any shown before. It stays while a
later version is in doubt, and ends only if the model proves wrong. Sites still get a version only when it is the served one. Loosening
`Lockstep::sound` instead would have let wrong momentum out. It costs nothing.

**Test.** `Serving.AHubThatBeganAtACheckpointServesOnWhileTheNextVersionIsInDoubt`, which saw a gap at 223 steps before.
