# `backup --version` at a cut-off hub lacked confirmed bars and quarantines

**Found by** an independent test of the operator's tools.

**How it showed.** After a spike, the operator quarantined a site, barred samples, and backed up the last good version at a hub that had heard of neither. The backup succeeded. The new run trained those samples, and took that site's work.
With `--allow-old`, such a backup had the same version as a good one and a later time, so `--keep 1` deleted the good one.

**Cause.** An older version is the same at every hub, so the command asked for no majority. But a backup also has the bars and quarantines of its day.

**Fix.** Every backup but one with `--allow-old` has its hub's ledger confirmed. A backup records how long that ledger was. One with `--allow-old` is refused if the target has the same version with other bars or quarantines from a longer ledger.

**Test.** `test_a_hub_that_has_missed_a_quarantine_gives_no_backup_in_silence`.

**Cost.** Without a majority, `--version` needs `--allow-old` too.
