# Two machines of a region took the other regions' sessions from each other

This is the one cause of three bugs: [a bare majority stopped by two heads](unheard-spare-stops-versions.md), [or by two workers](split-hub-stops-versions.md),
and [a region that doesn't vote losing all its work](two-heads-starve-a-non-voter.md).

**Cause.** A peer gives a region's session to whoever called last. That fight ended only when one machine displaced the other, which a spare can't do over sessions that it keeps losing.

**Fix.** Each head works out a rank, which its workers share. A peer tells each caller the rank of the machine that has the session, and pings that one, so that a dead holder is soon dropped.
A caller with a lower rank closes all its sessions, and only goes on asking. [The design](../../docs/internals/design.md#machines-of-a-hub) has the order. The rules for single cases are gone.
A replica's working head is no longer replaced either, so such a cut drops no work.

A trial of the fix showed two more faults. A site that reached only the head that stood aside handed it 62 updates, which no version got. Such a head now calls for none, and the site's 100 steps were applied later.
And a loser that had become a spare stayed one while the other head had had work judged in the last ten minutes. It now goes by that head's rank: when the head lost its sites later, work went on after 49 s.

Standing aside only loses messages, and becoming a spare only stops a head. Agreement already allows both at any time, so its rules and models are unchanged.

**Not taken.**
- The first caller keeps the session. Two peers may then keep different machines, and a head that has lost only its LAN is never replaced.
- Only the peer turns the lower rank away. That one would keep a peer that the other reaches by a relay.
- The loser becomes a spare at once. Its sites may come a few seconds later, and the other head would look busy for ten minutes.

**Tests.** `RivalsTest`, `CandidacyTest`, `Heads.OneThatStandsAsideLeavesItsSitesTheirSteps`, `Placement.AHeadThatOnlyStoodAsideTriesAgainEachMinute`, `test_a_spare_that_cannot_hear_a_working_head_replaces_it_only_once_it_is_dead`, and the four tests after it in `tests/cli/test_stripes.py`.

**Cost.** A machine that stands aside makes one handshake a second with each peer, within the budget for handshakes. A spare may wait about 3 s more for a peer to drop a paused holder whose session was idle.
When a head loses its LAN and keeps the WAN, the spare waits until that head has had no site for `takeover_s`: work went on after 12 to 14 s.
Pings from a region with spares have 8 more bytes. Machines of earlier releases have no rank, and go on as they did.
