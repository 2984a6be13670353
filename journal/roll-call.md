# Asking every machine before doubtful disks decide

## The problem

Three bugs had one cause: hubs took silence for proof that nobody holds more than they do.

- [Formatted voters began a second history](bugs/begin-starts-a-second-history.md) after waiting 2 to 6 s.
- [`begin` overwrote the spares' copies](bugs/begin-overwrites-the-last-copy.md), since it asked only heads.
- [Former voters' old disks forked the run](bugs/former-voters-fork-the-run.md), since they asked only each other.

## Options for a first start

| Option | Outcome |
|---|---|
| A longer wait | The formatted hubs still have the disks and messages of a new run |
| Wait for all regions but one, or for the file's voters | `SKIP_ONE` and `WORD_OF_VOTERS` fail in `spec/beginning.pml` |
| Take `format --again` as the word that all copies are gone | An operator who is refused a second `format` reaches for just that option |
| Wait for every machine of every region | It holds in 12,260 states, and was the rule in dec9fbf5. But a late spare is ordinary use: seven independent tests that begin with one down no longer started their runs |
| **The same, but a formatted head leaves out its spares that are down** | `begin` stays strict. It leaves [one case open](bugs/begin-overwrites-the-last-copy.md), which is the model's `WORD_OF_HEADS` |

Our first draft kept answers from one round to the next, as the old roll call did. A copy can then move from a hub that hasn't answered to one that has (`ANY_PROCESS`). So a start takes two rounds.

Three things followed from waiting without a limit.

- A reboot during the wait turned a formatted disk into a restarted one, and three of those recovered together with no question asked. A disk that has never had an epoch now stays a formatted one.
- A voter that is slower than the majority finds a ledger, and must count as a lost disk. One reboot would then stop a new run. So the first election needs every voter.
- A site may offer first weights to a quick hub while a slow one still asks. So only a ledger's entry or a later version counts as a part of a run.

## Options for a recovery

| Option | Outcome |
|---|---|
| Always ask every region | One dead region would hold up every reboot, against P7 |
| Ask only whether anyone knows of later voters | `FEWEST_ANSWERS` fails in `spec/voters.pml`: the change may be left only as a vote |
| Let one region be silent | On paper: a, b and c promote d, and demote a, while c is down. With old disks at a and b, only d knows, and only one voter's disk is bad |
| Have every region hear all of its machines | One dead spare among a hundred machines would hold up the run after a power cut. Only a head with an empty disk or a copy needs to |
| **Ask every region unless intact voters are enough** | It holds through two restarts, from four voters to three in 129,793 states. Without it the model fails |

## What now waits

| Case | Waits for | The way out, which `status` names |
|---|---|---|
| A first start while any head or worker is down, or any spare of a head that wasn't formatted | That machine | Start it, or take it out of the cluster file |
| A first start while a worker or spare has a part of a run | That machine | Move its data folder away |
| So many voters reboot or lose disks that the others can't recover them alone, while any region is down | That region | Start it, remove it, or vouch for the rebooted disks |
| The same, while a region's new head has yet to recover, and can't hear one of its machines | That machine | Start it, or vouch |

One voter's reboot or lost disk waits for nothing new while the other voters are sound.

## What no roll call can mend

Hubs ask the regions in their cluster file. Take two runs of the voters a, b and c:

1. c is down. The regions d and e are added and promoted. Then a and b get snapshots of their whole machines back, with the old file, and c returns.
2. c is down, and nothing happens. Then a and b reboot, and c returns.

The three have the same disks, files and messages in both, as long as d and e are out of reach. P7 demands that they go on in the second.
`RollCall.KnownBugOldDisksWithOldClusterFilesWaitForRegionsThatWereAddedSince` has the first.

## Checks

The simulator formats half of the disks that it wipes, and calls `begin` at random. Old disks of former voters no longer count against r, and each seed with `--voters` puts all of them back at once, behind a partition.
A quarter of the seeds end by emptying every disk but one, which may be a spare's, and beginning again. A first start now needs every hub, so 70% of the seeds hold their faults back until the first entry. The faults last as long as before.
