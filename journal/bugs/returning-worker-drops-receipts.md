# A worker that came back late dropped work that had receipts

**Found by** an independent test of rolling restarts.

**How it showed.** A region's machines were stopped cleanly, and one worker started 8 s after the rest. A spare took its stripe, the hub gave
receipts, and the worker then won its stripe back. Three receipted updates were `refused_closed`.

**Cause.** A head asked for an incarnation as soon as it voted, but its machines' claims rise only once the hub serves. In between, the
returning machine outranks the spare, and the hub starts again without handing in its work.

**Fix.** With spares, a head asks for no incarnation until it serves, once the run has a version.

**Test.** `Restarts.WithSparesAHubGivesNoReceiptsUntilItHasFetchedItsStripes`.

**Cost.** Receipts come only after the fetch. Updates from before a worker's return are still not applied, but none was confirmed.

**Open again.** On commit ee0b834 the finder's script lost 30 to 45 receipted updates in 3 of 4 runs, now as `refused_stale`, with the worker 20 s late. It had passed one run on d026e2a.
The cause wasn't traced, no fix was tried, and no test shows it.
