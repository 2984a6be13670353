# An id for each start

## The problem

Hubs told the starts of a run apart by four things: an `id` that only some cluster files had, a count of formats, a note of the history beside the disk, and their ledgers. All lay on the hub's own machine.
So [a machine that came back whole](bugs/other-history-is-served-at-start.md) served its old start during a cut, and [new machines that were formatted](bugs/begin-overwrites-the-last-copy.md) began a second history.
Both pages proved that no fix could work, since the machine has the same files and messages as in a sound run. The proofs hold, but they leave out two parties who do know: the site, and the operator.

## Where the id lives

| Option | Outcome |
|---|---|
| A new authority for each start | It needs no new field. But credentials couldn't be carried into a run from a backup, unless hubs held two chains and chose by the caller |
| In the cluster file, and copied into credentials | Our first plan. Two files must then agree, a second `init` for a draft would change it, and an `id` of 0.4.0 would look like one that credentials must have |
| In the authority's subject | TLS would refuse other starts by itself, carried credentials too |
| **In an extension of the authority's certificate, which every credential copies** | Chosen. A hub's start is in one file, and a backup of the key has it. Certificates of earlier releases are simply of one more start, `unnamed`, so they outlast the upgrade |

A carried credential is valid in both runs. No hub can change that, since its holder has the same file in both. So only sites and readers are carried, and only on request.

## Beginning once

An id helps only if it names one history. `format` ran on a hub's machine, with files that are the same before and after the beginning.

| Option | Outcome |
|---|---|
| A note in the operator's folder that the run has begun | A folder of 0.4.0 lacks it, and so does every hub's folder. Both would pass for new |
| **A permit that `init` writes and `begin` deletes** | Chosen. Whoever lacks the file can't begin |
| Delete it after the run has begun | A `begin` that times out leaves its word with the hubs, which may begin later |
| Delete it before asking anyone | A spare that is down would then cost new credentials for everyone. So `begin` first asks every voter whether it could |
| Keep `format` beside `begin` | Two ways for one step. `begin --offline` writes all first disks at once, under the same permit, for `up`, the lab and the tests |

`begin` on running hubs waits for spares too, so a copy of the permit still does no harm while any machine has the run. A copy of a first disk is an old disk like any other.

## What went, and what stayed

The note, the count of formats and its exchange between a hub's machines and the rules for shared names are gone.
We also deleted the second copy of the revocations, since the ledger has them. A test then showed a lone hub that no longer mended its list, and the ledger may lack a line that needed no majority. So that copy is back, on the hub's disk.

- **The comparison of ledgers stayed,** though we had planned to delete most of it. Disks that are put back from a backup fork one start, and snapshots and repairs from a peer rely on that check.
- **A cut-off hub on an older disk still admits no new site.** We had expected that it could now trust a site's newer model. But [the case that broke that](bugs/cut-off-reboot-admits-no-site.md) has one start on both sides.
- **A restarted spare still doesn't start from its copy.** Its disk now names its start, but not in a run of an earlier release, and a copy of a forked start would be moved into the store and pruned. A runbook step gives the backup.

## Starts of earlier releases

Starts that 0.4.0 made with `format --again` are all `unnamed`. We first let a machine adopt its disk's count of formats, so an upgraded run served a disk that 0.4.0 had refused.
A machine of an unnamed start now reads the notes that `format` left in `DIR/formatted`, and refuses a disk with a lower count. `restripe` gives its disks the highest count of the old ones. A store that was taken over has no count of its own, so those disks pass everywhere.

Two checks of 0.4.0 are still missing in such a run. A spare was never formatted, and heard the count from machine 0 in a field that the protocol has lost. `test_an_upgraded_run_refuses_a_spare_from_before_format_again` is expected to fail.
The note of the history beside the disk is no longer read either. It covered a machine that wasn't formatted again, whose old disk now shows only by its ledger, once it hears another hub. That case has no test.
