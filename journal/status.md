# Seeing a whole run from one hub

## The problem

`status` dialed every hub's site port and waited for all of them. An operator usually reaches only their own
region's port, so they saw one row, after the 10 s timeout of the others. It printed facts and no conclusion.

## How the picture gets to one hub

| Option | Cost at 32 regions on 7.7 Mbit/s | |
|---|---|---|
| Hubs tell the leader in their reports, and it tells all | Calculated: 32 summaries of about 130 bytes to 31 hubs each second is 13% of the leader's link | And there is no picture without a leader, when it matters most |
| Each hub tells all, every 10 s | Calculated: 0.09%, always | A dead hub is shown alive for 10 s or more |
| Ask when somebody looks | Nothing while nobody does. Counted in `SurveyLoadTest`: 0.54% with a watcher at every hub asking for all 1,000 sites ten times a second | Chosen |

The count takes 150 bytes of overhead for each message, and ignores the mesh's compression. It was not
measured on the emulator. Both the asker and the replier have an allowance, because 31 askers within theirs
could still swamp the one hub that has all the sites.

Questions pass the control thread by, so a hub whose disk hangs still says so. The command still dials every
hub, and gives those missing from the picture 0.3 s: the first hub to answer may be the one that is cut off.
That wait is nearly all of the 0.35 s that `status` takes when some hubs hang.

## What the first version got wrong

- Goodput fell slowly after versions stopped. A screenshot showed "Stalled" beside 2,780 tokens a second. It is
  now zero as soon as a version is overdue.
- In a 60 s run with every kind of fault, the heads logged a version every 3 s, which was up to a third of their lines.
  No line said that a hub had lost its leader, or had a path back. Now versions are logged each minute, and lasting
  trouble once.
- `status` once found no hub while 1,000 sites were joining. Three more tries didn't repeat it, so the cause is a
  guess: a shed handshake. It now asks twice.

## The HTTP server

prometheus-cpp writes the format, but its own server takes no handlers for a page or probes. libmicrohttpd has
limits on connections, connections from one address, memory and idle time as options. A fixed default port would
fail with two hubs on a machine, and a random one can't be scraped, so the default is the first free one from 7300.

## The ledger's memory

A hub kept every manifest, about 470 bytes a version with 8 regions. Compression would not have ended the growth,
since digests and shares don't compress. The manifests are on the disk already, so the hub keeps the last 1,024
and an offset for every 256, and reads the rest back. The price is a new failure: an old entry that rots under a
running hub. A reader gets an error and a peer asks elsewhere. If the hub needs the entry itself, it exits, and
its next start repairs the file.

| `bench/run commands`, 8 regions | A hub's memory |
|---|---|
| 2,000 versions | 22 MiB |
| 300,000 versions, read back from the disk | 158 MiB: the start reads the whole file, and `free` kept it |
| With `malloc_trim` after the start | 49 MiB |

That is still about 95 bytes a version. 72 of them are each stripe's record of its steps, which catching up
reads at any age.

Listing all 300,000 entries takes seconds, as it is 2.7 million lines. So the text form now shows the last 20.
The JSON form still gives all, since programs rely on that.
