# What tells two runs apart

**The problem.** With `--credentials-from`, runs share a name and an authority, and two branches may share a backup too. A run that is started over shares everything with its earlier start.
Tests showed [old spares that replaced a new run](bugs/old-spares-replace-a-second-branch.md) in 5 of 5 tries, [a cut-off hub that served an earlier start](bugs/other-history-is-served-at-start.md) in 4 of 4,
and [a left-out region that undid training](bugs/left-out-region-keeps-its-power.md) in 4 of 4.

| Option | Outcome |
|---|---|
| The ledger's first entry | It names a history exactly, and hubs still compare it. But a machine learns it only from its own disk or from others, so it can't judge its disk alone |
| Counting formats | It was there already, and reaches only the machines that are formatted |
| A new authority for each run | Every site would need a new credential after a disaster, which `--credentials-from` exists to avoid |
| `format --again` derives the next id in each hub's file | Not built. The operator's copy would keep the old id, and the next change of a budget would put it back |
| **A random id in the cluster file** | Chosen. Every machine must have that file anyway |

The same reasoning put [the revocations](bugs/new-run-forgets-revocations.md) into the file, and made its regions the only ones that are admitted.

The id is hashed into the origin that disks already had, so no record changed, and a file without an id opens its old disks.

**What failed.** At first every `init` drew an id. The tests of `restripe` then failed: they draft a cluster file for the same run with a second `init`, as an operator may.
A plain run has an authority to itself, so only `--from-backup` and `--again` draw one.

**What it can't do.** A machine whose cluster file is as old as its disk is an honest member of the earlier run. The others refuse it, but a site that dials it with a shared credential and no saved state joins that run.

Release 0.5.0 moved the id [into the credentials](starts.md). The key stays for the runs that have it.
