# A site's ranks heard two different refusals of one update

**Found by** `headwater-sim --kind sites --spares --seeds 697` at e5b5669, which fails with "a site's ranks heard different fates". The suite runs only the first 100 seeds.

**How it shows.** The hub loses power and restarts, and a spare replaces its head a second later. Rank 0 is told `refused_closed` for a step.
Ranks 1 and 2 still offer their parts of that step, and are told `refused_update`, since rank 0 offers none.

**What it costs.** P2 promises all ranks the same fate and reason. Every rank does learn that the work is lost, and with that one check switched off the seed passes all others.

**Cause.** Ranks name an update by their last reset and the steps since. Rank 0 had restarted just before the hub was lost, so it counted from zero again, and the others had not yet reset.
Its first update so had the name of rank 2's old one, which the lost hub had taken. `Session::OnPeers` took the two for one update, and rank 0 gave its part up.

**Fix.** Until a rank's first reset, its names also hold the crew that it began in. Only those names could clash, since each reset has a higher number than any that a surviving rank has seen.
The hub compares the same names. So it can no longer fold a restarted rank's first update with a peer's older one of as many steps.

**Not taken.** To name an update by the crew at its seal. Ranks hear of a new crew at different times, so the parts of one sound update could get different names.

**Test.** `SessionTest.ARestartedRankTakesNoOlderUpdateOfItsPeersForItsOwn`. It is not known whether release 0.2.0 has this bug.
