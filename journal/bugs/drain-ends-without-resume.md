# A drain ended without `resume`

**Found by** an independent test of a hub's machines. The developers had recorded the other cases as a limit.

**How it showed.** A drained hub had two stripes and a spare. Its worker was stopped, as the manual allows. The hub then took updates again, and within seconds the run was six versions past its closing version.
A head's stop, a reboot, or a takeover by a spare that had just started did the same. And a hub that was down during `resume` could come back drained.

**Cause.** A drain was a file in one machine's runtime folder, which spares inherited over the LAN. Each way to lose or keep that file had its own rule, and [three](old-drain-returns.md) [earlier](drain-outlasts-starting-over.md) [fixes](handovers-at-a-planned-stop.md) had added rules.

**Fix.** The ledger records which regions are drained, and each head follows its ledger. The file, its inheritance and its rules are deleted.
A wish names the entry that last changed the drains, so one that a paused hub reads late changes nothing.

A drain can now be forgotten after an upgrade. So `status` says when the last drain or resume was, and whether sites train on, and `HeadwaterDrainForgotten` pages after ten minutes of that.

**Turned down.** Keeping the file in the data folder. That is lost with a disk, and can't tell a hub that was down of a `resume`.

**Tests.** `Drains.NoFaultEndsOne`, with seeded faults, and the other tests of that file. On processes, `tests/cli/test_drains.py`.

**Cost.** `drain` and `resume` need a majority. A script that drains, stops and starts the hubs must add `resume`. A manifest has one more field.
A hub that was down during the drain may take one more delta before its ledger has caught up.
