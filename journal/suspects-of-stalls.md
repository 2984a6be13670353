# Suspected stalls that were run again

Earlier checks left four suspicions. Each was run again on crowded cores.

| Suspicion | Experiment | Result |
|---|---|---|
| A path that loses a quarter of its packets once [didn't give way within 15 s](unsteady-tests.md) | Twelve runs at once of `MeshTest.APathThatLosesAQuarterOfItsPacketsGivesWayToARelay` | Each took at most 9 s beyond the 45 s for which the relay must hold. It showed again in 2 of 200 later runs, and was [a bug](bugs/burst-of-loss-condemns-a-path.md) |
| Four hubs [fetched a version from its only holder](outside-checks.md) for over 21 s | `FetchingTest.LaggardsShareWhatTheyGetFromALoneHolder` | Seven laggards need under twice the holder's time for one copy, since 2f04c18f. The audit's own run was not repeated |
| [An undo once waited over 100 s](bugs/undo-waits-for-a-slow-disk.md) | Four runs at once of that bug's test | All 16 restores took under 20 s. Not seen again |
| The audit saw [gaps of 24 to 34 s](outside-checks.md) while other clusters shared its cores | Five hubs, their sites and the emulator on one core, with two kills of the leader | The longest gap was 2.7 s |

Sixteen busy loops on that core changed nothing, not even the count of versions, so they probably starved nobody: the kernel shares a core out by session.

## Starved hubs make such gaps

We ran the audit twice with one seed, with three regions of one machine on one core, and no faults but cuts. One run got 60 busy loops on its core for 75 s, each in a session of its own.

| Run | The longest wait for a version | For a round | P1 to P5 and P8 |
|---|---|---|---|
| Alone | 2 s | 2 s | Held |
| With the loops | 19 s | 20 s | Held |

The gap ended at about the time that the loops did. So starved cores are enough for such a gap, and the run goes on by itself afterwards. In the earlier runs, other clusters had been on the same cores just then,
and the same seeds held alone. Nothing recorded their share of a core, so that starvation caused *those* gaps stays an inference. [Restarts that strike each new leader](bugs/restarts-stop-versions.md) give gaps of that size too.
