# A voting head stands aside for a spare that can't recover (open)

**Found by** an independent test of [the ranks of rival heads](rivals-take-each-others-sessions.md), which brought it in.

**How it shows.** One replica's disk is full or hung, and another's head then loses its LAN. That head stands aside, its spare can't recover, and versions stop, in 4 of 4 runs. Stopping the spare ends it in 3 s.

**Cause,** by reading. A spare counts as able to recover if enough replicas answer and say that they vote. One with a stuck disk does, though it answers no recovery.

The ranks stay, since the bugs that they mend take only one fault. No fix was tried, and no test shows it.
