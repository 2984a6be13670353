# `resume()` sent a data loader to the wrong batch

**Found by** an independent test of the clients, before the feature was released.

**How it showed.** The manual promised that a loader which went on at `read_tokens` neither repeats nor skips. It did so through 120 plain restarts. But:

- When a cut-off region's hub restarted, and then its site, it said 250 where the run held the batches up to 499.
- After a refused last update and two restarts, 250 batches were repeated and 250 skipped.
- In a run from b76baea it said 0, where the run held 10,000 of the site's tokens.

**Cause.** It added the applied tokens to the refused ones. That is a position only if every lost token is booked, and those that die with a hub, or that a site drops itself, may never be.

**Fix.** The feature is taken out, with `Site::WaitForOwnWork`. A true position would have to travel in each offer and be stored in the ledger, which is a new feature. A restarted site goes on from its checkpoint's batch, as in the last release.

**Test.** `test_a_site_that_loads_a_distributed_checkpoint_goes_on_from_the_runs_weights` covers what remains.

**Cost.** The batches between a site's last checkpoint and its crash are trained on twice.
