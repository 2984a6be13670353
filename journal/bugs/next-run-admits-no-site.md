# The next run on a machine admitted no site

**Found by** an independent try to break the fixes to revocations and removals. One of those had caused it.

**How it showed.** After a run that had revoked a credential, a new run on the same machines refused every site, and called its list of revocations damaged.

**Cause.** The list's second copy is made to outlast the data folder, so it outlasted the run. Its lines failed the new authority's signature, which was taken for damage.

**Fix.** A second copy whose checksum holds, but whose signatures don't, is another run's. It is ignored, and overwritten.

**Test.** `test_the_next_run_on_a_machine_is_not_bound_by_an_earlier_runs_revocations`.

**Cost.** None.
