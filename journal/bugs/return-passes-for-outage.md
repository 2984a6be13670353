# One region's return passed for an outage of the whole run

**Found by** an independent test of the core, before the release. The hub of a region with 3.5 times faster steps was down for 9 s while two others went on.
Its old work got a version of its own, with the momentum cleared and its discount undone. That version's loss rose 8 to 76 times.

**Cause.** [The rule for outages](spike-after-outage.md) compared the work's length in versions with its age, and never asked whether the run had stood still. The length was too large if

- the region was faster than the run, and its hub had forgotten that in a restart,
- versions had grown longer while it was away, or
- its region had rebased the work, which leaves the delta's base fresh.

**Fix.** The ledger now has the time that a version's steps usually take. Work is long only if it took four times that, and it ends no outage if the versions since most
of it began hold training for half of its time.

**Wrong guess.** Measuring the length in time was not enough. A restarted hub seals by the last version that it knows, and a site's loss still rose 20 times in one run of three.

Counting from the delta's oldest update was wrong too. An independent test of this fix put one paused site's step into each delta of a true outage, and the loss rose 8 to 11 times.

**Test.** `Weighing.*NoOutage`, `LongWork.*` and `FastRegion.EndsNoOutageWhenItComesBackAlone`.

**Cost.** Five bytes in each ledger entry.
