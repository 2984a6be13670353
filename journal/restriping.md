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
