# Commands that tell the truth, and removal

## Export

**The problem.** `export` took the first hub that heard a leader. While one hub caught up, 9 of 20 exports saved
version 81 of 202 and exited with 0.

| Option | |
|---|---|
| Ask all hubs, and take the highest | Wrong when the hubs that answer are the cut-off ones, and most users can reach only their own region |
| Ask a majority from the command | Needs open ports in a majority of the regions, and must judge old disks again |
| Commit an empty manifest | Right, but a reader would write to the ledger, and needs a free proposal slot |
| **Repeat the confirmation that a starting hub already gets** | Chosen. No new message, and one region's port suffices. It takes about three heartbeats |

With it, 20 of 20 exports in the same setting had version 202. The price is that a run without a majority exports only with
`--allow-old`. `Reader` is unchanged: it reads one hub's newest version, which is what a watcher of that hub wants.

## Drain

After its deadline it checked that each hub was at rest, but not that they agreed. And one dead region made it fail.
Leaving out every hub that doesn't answer would be a lie when only the operator's route is broken, so the hubs that do answer
are asked whether they hear it. The version is then confirmed as for an export, since two cut-off hubs agree too.

## Removal

| Option | |
|---|---|
| Sign a revocation for the whole region | It spreads by itself, but kills the hub's key before its last delta is judged, and needs the authority |
| **Follow `removed` in the cluster file** | Chosen. One fact, in one place. A hub that lacks the file still admits the region, and `status` names it |

Refusing the region's own sites at once would cost them their last verdicts. So the hub leaves first, and then only refuses for
8 s. A site was told after 5 s, on a loaded machine. A hub's key kept its links for two minutes even after the hub had gone; now
they end 10 s after it was last reached.

## Doing nothing

`revoke` of an unknown name, and `resume`, `budget` and `remove-region` without a change, fail. `init` on a complete folder and a
second `drain` succeed: they check a state, and the check is their work.

## Drafts

A signal handler can't clean up after SIGKILL. A draft made with `O_TMPFILE` has a name only between its link and its rename.

## Files as people save them

Of 26 rewritings of a cluster file and 29 of a scenario, none was misread. One refusal, of a no-break space in a scenario, named
no cause. A key of 300,000 parts overflowed toml++'s stack and kept tomllib busy for over 20 s. Both readers now count dots first.
