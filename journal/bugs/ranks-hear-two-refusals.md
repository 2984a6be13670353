# A site's ranks can hear two different refusals of one update (open)

**Found by** `headwater-sim --kind sites --spares --seeds 697` at e5b5669, which fails with "a site's ranks heard different fates". The suite runs only the first 100 seeds.

**How it shows.** The hub loses power and restarts, and a spare replaces its head a second later. Rank 0 is told `refused_closed` for a step.
Ranks 1 and 2 still offer their parts of that step, and are told `refused_update`, since rank 0 offers none.

**What it costs.** P2 promises all ranks the same fate and reason. Every rank does learn that the work is lost, and with that one check switched off the seed passes all others.

**Cause.** Ranks name an update by their last reset and the steps since. Rank 0 had restarted just before the hub was lost, so it counted from zero again, and the others had not yet reset.
Its first update so had the name of rank 2's old one, which the lost hub had taken. `Session::OnPeers` took the two for one update, and rank 0 gave its part up.

**Not tried.** The name could include the site's crew, which changes when a rank restarts. It is not known whether release 0.2.0 has this bug.
