# An export used another region's hub, outside the WAN budget

**Found by** the developers, who had recorded it as a limit.

**How it showed.** With its own region's hub down, `export` took a whole model from another at the link's full speed. In the test, 128 Mbit crossed in 1 s at a budget of 1 Mbit/s.

**Cause.** Readers come to a hub's site port, which is taken to be on the LAN and isn't paced. `export` took whichever hub held the version first.

**Fix.** With a hub's or a site's credential, or in a folder that has only one region's, `export` asks only that region's hub, unless `--region` names another.

**Test.** `test_an_export_from_another_regions_hub_keeps_to_its_budget`, and `test_an_operators_or_a_readers_export_keeps_to_the_budget`.

**The second fix.** An operator's or a reader's credential has no region, so in a folder of no region or of all, nothing can tell whether its holder is far.
Pacing every reader would slow local exports to the WAN's rate, and take that rate from training. Demanding `--region` there was first turned down, since it would break the README's own command.
But that command's hubs are all on loopback, where nothing can cross a WAN. So `export` now demands `--region` in every other run of several regions. At 13B, 52 GB would fill a 10 Gbps link for 42 s.
`test_an_export_from_a_folder_of_no_region_must_name_one` shows it.

**Cost.** An export on a site's machine fails while its hub is down, and names `--region`.

**The third fix.** An export that named a far `--region` was still unpaced, and so were a backup's reads of the ledger. Any question can now go on the budget, and an export's do if its credentials are of another region. `--local` overrides that.
A backup reads the ledger on the budget unless its credentials are of the hub's region. The tests are `test_an_export_that_names_a_far_region_keeps_to_its_budget` and `test_a_backup_reads_the_ledger_within_the_budget`.
At first a backup read on to the ledger's end, which on a thin link grew faster than it was read. It now stops at the entry that was the last when it began.

**Its cost.** Such an export of 13B values takes 3 minutes at 10 Gbps, where it took 42 s.

**What is left.** With an operator's or a reader's credential, `--region` is taken to say where the machine is. A far holder who names a region looks the same as a near one.
