# An export may use another region's hub, outside the WAN budget

**Open.** Found by the developers, who had recorded it as a limit.

**How it shows.** With its own region's hub down, `export` takes a whole model from another at the link's full speed. In the test, 128 Mbit cross in 1 s at a budget of 1 Mbit/s.

**Cause.** Readers come to a hub's site port, which is taken to be on the LAN and isn't paced.

**Considered, not built.** Keeping `export` to its credential's region helps only on a hub's or a site's machine: an operator's or a reader's credential has no region, so a hub can't tell
which readers are far. Pacing every reader would slow local exports to the WAN's rate, and take that rate from training.

**Test.** `test_an_export_from_another_regions_hub_keeps_to_its_budget`, expected to fail. `--region` avoids it.
