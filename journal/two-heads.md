# Two live heads of one replica

## The problem

Spares let two machines be one replica at once, and only scripted cases covered that. So the simulator got
`--spares` ([manual](../tests/sim/README.md#with-spares)), and the rules were read again by someone who had not
written them. Seeds without that option draw what they drew before.

## What was found

| Fault | Found by | Fix |
|---|---|---|
| Two regions go back to disks that spares had replaced. Both count as restarted, r allows for one, and a chosen version is forgotten though no disk was lost | Reading; then the simulator and Spin | Tenures |
| With 4, 6 or 8 replicas, a takeover's quorum can miss a later recovery that counts the old head as intact | Reading; then both | Every round needs a majority of others |
| Recovery's first round counted replies from superseded heads | Reading only | They are left out |
| The leader cut a version with a delta while a grant to the region's other head was open. The ledger refused its manifest, and its process aborted | Simulator, in about 1,000 seeds of whole hubs | Such a cut is dropped. That covers a removed region's closure too |
| The head that lost in agreement won the ledger's grant, so both stopped | The same trace | Only a voting head asks for a grant |
| A head woke while its spare was fetching. The spare gave way to its claim, and it gave way to the spare's incarnation | The audit | A superseded head listens before it lets go |

## What a replaced disk counts as

| Option | Outcome |
|---|---|
| Restarted, with r as the limit | Takeovers come unasked, so nobody can keep to r. Without tenures, 6 of the first 826 seeds broke a safety check |
| Empty, once it hears another machine's incarnation | Rejected on paper. A spare announces before it has any data, so two false takeovers would write off the only good disks |
| **Empty, once another disk holds everything** | One more round trip in recovery, and a number for each replica in each message, only in runs with spares |

The first version of tenures was wrong: a disk that starts empty kept no record until recovery had finished, so a
crash in the third round lost the tenure after the old disk was written off. That stalls 9 of 1,500 seeds.

Two more faults of that version took tens of thousands of seeds. Only the third round asked for a majority, so with
four replicas two new heads vouched for each other, and the two old ones later restored a ledger that lacked five
manifests (1 of 40,000 seeds). And a formatted disk was written off when a spare announced itself before the first
start, so a run could never begin (1 of about 5,000 seeds of whole hubs).

Two other seeds failed because the simulator ended a takeover while the old head was still recovering, and so
looked for the newest version on the wrong machine. It now ends one only when every other head votes or is gone.

## The rules are needed

Each is an entry of `tests/sim/mutants.toml`, run on agreement with spares. The seeds are from before the last two
fixes. A cut during a grant is now too rare for 3,000 seeds, so `tests/global/coordinator_test.cc` has it instead.

| Rule removed | First failing seed | What broke |
|---|---|---|
| Tenures | 24, and 273 | Progress; two manifests for one index |
| Waiting until the tenure is known | 2,110 | The newest version was not on a majority |
| Its larger quorum | 5,679 | Two manifests for one index |
| That quorum in the first two rounds | 30,173 | A hub lacked a manifest that it had shown |
| Keeping it on an empty disk | 85 | Progress |
| A machine's own incarnations | 8 | Two processes led under one ballot |
| A restarted head waits for a leader | 19 | It lacked a manifest that its region had shown |

`spec/takeover.pml` holds for three replicas and two takeovers (219,152 states). It fails without tenures, and with
four replicas and the smaller quorum. Three takeovers did not finish in 90 s on a busy machine.

With all fixes, seeds 1 to 43,000 of agreement with spares pass.

## What remains

- With two replicas, each head and the other region's spare are a majority. No rule can tell that from no takeover.
- More than r takeovers at once are safe, but may wait for an operator to bring an old machine back.
- The simulator does not run `placement.h`. It starts heads at random instead, and picks the right one at the end.

# A disk that hangs or fails

Such a machine kept announcing its claim, so its spare waited for ever. Every call to the disk now passes a
watch, and one trouble that lasts 12 times `takeover_s` ends the process if a spare is willing.

| Option | Why not |
|---|---|
| Drop the claim and run on | Threads that hang can't be joined, so its ports would go on answering |
| End the process, and no more | A supervisor restarts it in 2 s, inside `takeover_s`, and it keeps the stripe |
| Give the claim up for good | Disks that fill in every region at once would strand all the data |
| **End it, and have the next process claim nothing for a while** | |

# Files, against the manual pages

Read against open(2), fsync(2), rename(2) and flock(2). The store's own order of writes, its loops over short reads
and writes, and its handling of a failed fsync needed no change. Files that commands write did.

| The manual says | What was wrong | Fix |
|---|---|---|
| `O_CREAT` with `O_TRUNC` opens a file that exists | Two exports, or two `issue` commands, shared `FILE.new`, and could publish a mix. A user's `FILE.new` was lost | A random name, with `O_EXCL` |
| The mode applies only to a new file | A key could inherit a leftover draft's mode | The same |
| rename gives the name to another inode | The cluster file was private until a later chmod. A credential reissued by root became root's | Owner and mode are set before the fsync |
| rename replaces anything but a folder | Exporting to a device or a pipe replaced it | Refused |
| open may fail with `EINTR` | It counted as a disk failure | It is tried again |
| flock differs over NFS | Not stated | In [formats](../docs/internals/formats.md) |

`issue` could also write back a revocation list that `revoke` had just extended. It now writes only what it adds to.
Left as it is: a data folder's parent must be readable, since its fsync needs a descriptor.
