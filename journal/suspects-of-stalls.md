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

## Known stalls that were left

Each was judged once more, from its page and not by a new trial, for a small and certain fix. None has one, and each keeps its expected failure.

| Bug | What is left to try | Why it was left |
|---|---|---|
| [All links fall](bugs/link-falls-without-notice.md) | Keep sessions and owners through the fall | A fall looks like a cut at first, so that would slow the notice of every real cut. Two smaller changes gained nothing on real hubs. `headwater budget` is a way out |
| [A cold spare on a thin link](bugs/spare-on-a-thin-link.md) | A sketch before the checkpoint | Its work needs a grant, and a grant before the vote has already shut the old head out of a bare majority |
| [A cut-off hub on an old disk](bugs/cut-off-reboot-admits-no-site.md) | Two models in one region | It doubles a region's rounds and vectors. The smaller attempt gave a site another history's version, and today no step is lost |
| A broken connection to one stripe removes the site | Resume half-sent data | Both ends would have to agree on an offset in each upload and download. A mistake there spoils a model, where today the site dials again and loses no step |
| [A slow path](bugs/lossy-path-is-used.md) | Try the relay beside the path | Even the simpler verdict on loss had [condemned sound paths](bugs/burst-of-loss-condemns-a-path.md) |
| [Room to catch up](bugs/room-to-catch-up-slows-everyone.md) | Cap it | By calculation, the cap costs more than it saves |
