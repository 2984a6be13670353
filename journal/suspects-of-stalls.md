# Suspected stalls that were run again

Earlier checks left four suspicions. Each was run again on crowded cores.

| Suspicion | Experiment | Result |
|---|---|---|
| A path that loses a quarter of its packets once [didn't give way within 15 s](unsteady-tests.md) | Twelve runs at once of `MeshTest.APathThatLosesAQuarterOfItsPacketsGivesWayToARelay` | Each took at most 9 s beyond the 45 s for which the relay must hold. It showed again in 2 of 200 later runs, and was [a bug](bugs/burst-of-loss-condemns-a-path.md) |
| Four hubs [fetched a version from its only holder](outside-checks.md) for over 21 s | `FetchingTest.LaggardsShareWhatTheyGetFromALoneHolder` | Seven laggards need under twice the holder's time for one copy, since 2f04c18f. The audit's own run was not repeated |
| [An undo once waited over 100 s](bugs/undo-waits-for-a-slow-disk.md) | Four runs at once of that bug's test | All 16 restores took under 20 s. Not seen again |
| The audit saw [gaps of 24 to 34 s](outside-checks.md) while other clusters shared its cores | Five hubs, their sites and the emulator on one core, with two kills of the leader | The longest gap was 2.7 s |

The last is not settled. Sixteen busy loops on that core changed nothing, not even the count of versions, so they probably starved nobody.
[Restarts that strike each new leader](bugs/restarts-stop-versions.md) gave gaps of that size, and are mended, but nothing shows that those runs met them.
