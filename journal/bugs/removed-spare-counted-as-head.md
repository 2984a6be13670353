# After a reboot without its spare, a hub's peers counted the spare as its head

**Found by** a second independent test of the core.

**How it showed.** A region's spare was taken out of the file, the hub rebooted, and the spare was put back. Later, in a bare majority, the two lost each other. There was no version in 20 s.

**Cause.** Peers kept their session with the machine that the replica's newest epoch named. An epoch that is taken without spares names no machine, and was read as machine 1.

**Fix.** Sessions go by [rank](rivals-take-each-others-sessions.md), which reads no epoch. The finder's script made 50 versions in 20 s, like its control.

**Test.** `test_a_spare_that_cannot_recover_leaves_a_bare_majority_alone_though_it_has_the_sites` has the cut. No test repeats the history of epochs.
