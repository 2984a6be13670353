# A slow head that had asked while a voter was down never got its turn

**Found by** an independent reading of [the fix for very slow heads](very-slow-heads-give-up-together.md), which had caused it. It was not shown on real hubs, and no release had it.

**How it showed.** In the leader's state machine, a head asked for a turn while one of three voters was down. After that voter's return it still got none, and every other head was free to hand over out of turn.

**Cause.** The leader's word that waiting is in vain lasted for as long as any head asked. A slow head used to go on that word. It now stays, and goes on asking.

**Fix.** The word ends as soon as more than a bare majority votes.

**Test.** `VoteMover.TurnsComeAgainOnceALostVoterIsBack`.

**Cost.** None.
