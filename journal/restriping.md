# Changing the number of stripes

Shards, checkpoints and versions' digests don't depend on the number of stripes. Steps do, by the digests of their parts
in the ledger, and so does who talks to whom.

| Option | Outcome |
|---|---|
| Export, and start a new run | What there was. It loses the momentum, the ledger and the members' accounts |
| A ledger entry, after which hubs move shards among their machines | Needs a second protocol between machines, and two layouts at once in the mesh and in takeovers |
| Let new machines fetch from a hub that keeps the old number | Stripes would have to serve parts of each other's payloads |
| **A command that copies stopped disks** | Kept. It changes no format and no protocol, and only reads the old disks, so going back is free |

It costs a stop, and one machine must be able to read all of a hub's disks. A vote for a version that was not seen chosen
makes it refuse, since agreement could still choose a step that no new disk holds. A drain rules that out.

## Kept versions

History was built at the same time, and records each kept checkpoint's digests part by part. After a restripe they were of the old parts, so every hub
set all of its kept checkpoints aside as damaged, and the run stalled if the newest version was one of them. The test had passed whenever the
run stopped before that version was recorded as stored. A kept version whose parts aren't the run's stripes now counts as not yet stored, so
the hubs report the new parts and the ledger records them. A hub that lacks one meanwhile fetches it by name. The test pins a version before the change and restores it afterwards.
