# Two heads on very slow disks gave up together (partly open)

**Found by** an independent test of [the turns for slow disks](slow-heads-stop-out-of-turn.md).

**How it showed.** Each fsync of two of three heads took 2.5 or 4 s. Both gave their stripes to quicker spares within 6 s of each other, and neither spare could recover.

**Cause.** A slow head had three ways to go without the leader's turn: a stall of 10 s, no leader for 10 s, and the leader's word that waiting is in vain. They were made for a stop, which must end.
Slow disks on most voters bring all three about, and a slow head needn't go at all.

**Fix.** A slow voter's head goes when the leader names it. If it is too stalled to ask, it goes only once a majority of the other voters has been steady for all 10 s of that stall.
Steady means that a peer has no spares, or says that it votes and isn't stalled. So two heads can't both go unless a majority remains. Peers already told their standing with each ping,
from a thread that doesn't use the disk, and now ping when it changes.

| Not chosen | Why |
|---|---|
| A longer stall | It only moves the bug to slower disks |
| No way out of turn | A lone slow head never catches up enough to ask |
| The standing from the handshake | It is as old as the session |

In the finder's script, the two heads then went 40 s apart at 4 s a call, and 54 s apart at 2.5 s. Versions went on.

**Cost.** Heads whose disks all stall keep their stripes, and versions stay slow.

**The fix made a lesser bug,** which an independent test found. Standings travel only on direct paths, so a stalled head can't count a voter with spares that it reaches through a relay.
With three voters and one cut pair, a head at 4 s a call went after 139 s, or not within 170 s, where it took 32 s before. Its region's work doesn't count meanwhile, and versions go on.
A relayed voter without spares now counts. To count the others unheard would bring back the first bug, which stops the run. Left to try: let each hub pass on its peers' standings with its routes.
`MeshTest.KnownBugAPeerBehindARelayIsSteadyAlsoIfItHasASpare` is expected to fail.

**What is left.** A disk that hangs, or keeps taking over twice `takeover_s` for a call, still counts as a crash. On most voters at once, that [stops the run](handovers-at-a-planned-stop.md).

**Tests.** `test_two_heads_that_are_too_slow_to_ask_for_turns_do_not_both_give_up` and `MeshTest.IdlePeersHearAtOnceWhetherAHeadWithASpareIsSteady`.
