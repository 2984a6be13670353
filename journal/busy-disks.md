# A busy disk is not a sick one

## The problem

With spares and disks of 250 MB/s, scaled like the links, every machine of every region exited at the first checkpoint, and again after each restart. Without spares, the same run had no fault.
A checkpoint of Halvard's stripe has 8.7 GB, and it had one `fsync`. That call took 35 s, and a call of 24 s counted as a hung disk. All hubs checkpoint the same version, so all gave way to their region's one spare.

Three rules make a holder give way, and reading them showed that a sound disk under load could meet each:

| Rule | How a sound disk meets it |
|---|---|
| One call lasts 12 times `takeover_s` | One `fsync` for a whole checkpoint |
| Two thirds of 30 s go in calls of over 100 ms, and the spare isn't slow | Any checkpoint of over 30 s. The spare idles meanwhile, since it copies only sealed files |
| Calls are overdue more often than not, for minutes | A disk that is always behind with checkpoints, as one of 250 MB/s is beside a copy |

## What was chosen

1. **A model is synced in parts,** each of what the disk last synced in a second, and 32 at most. At Halvard that is each shard, of 400 MB. A call is then long only if the disk makes no progress. This ends the first rule's mistake, and by itself leads straight into the second's.
2. **"Slow" is a comparison of rates.** Each machine measures the bytes that its disk makes durable, over the time in which it has any call open. A busy disk has the same rate as an idle spare of its kind.
   The second and third rules now need a spare with over four times the rate. The margin is for reads, which share the disk and aren't counted, and for a head's many small syncs.
3. **Holders give way only if each has a spare.** A hub needs every stripe, so replacing one of twelve ailing disks helps nothing. Each holder tells the others halfway to giving up. A hung disk counts only other hung ones, so it still gets the spare beside slow disks.
   This covers what rates can't: a spare with a far better disk, or storage that hangs for all.

`plan` prints the rate that a job writes. On a slower disk, checkpoints were already left out by themselves, so nothing staggers them.

## Turned down

- **Parts of a fixed size.** A scaled run has checkpoints of a few MB on disks of 0.1 MB/s, and would never be cut into parts, so the lab couldn't test the cure.
- **Always 32 parts.** This was built first. On a disk whose every sync takes 200 ms, each undo of a restore of 200,000 values then took over 20 s in place of 8.5, which a test found.
- **Parts of a second, with no least size.** On a disk whose every sync takes 2 s they would shrink to nothing.
- **Any finished call as a sign of life.** One call that hangs on a bad sector would then be missed for ever.
- **Not counting the time in checkpoints.** A really slow disk is always in a checkpoint, and would never be relieved.
- **Giving way in turns.** The machine that gave way returns as the next spare, so all twelve would take their turn, and each would lose the region's work.

## No machine waits while a stripe is vacant

A head rebooted, a spare took its stripe, and a worker died a second later. The old head then waited 288 s for the spare to recover, which the spare couldn't do without the missing stripe. Only the waiting machine could have held it.
A machine waits for others in three cases: for a new head, after its disk made it give up, and after it gave way for lack of the WAN. One fact now ends all three: some stripe has been vacant for `takeover_s`, and no willing spare is heard.

## Measured

Each is one run of the lab, on a crowded machine.

| Scenario | 0.4.0, in an earlier trial | Now |
|---|---|---|
| 3 regions of 2 stripes and a spare, on disks that stand for 250 MB/s | Every machine exited at version 32, and the run stayed at 41 or 42 | No exit. 108 versions in 300 s, at most 7 s apart, with a worker lost on the way |
| The head reboots, and a worker dies during the takeover | No round for 294 s | No round for 10.6 s, of which the head was down for 10 |

The three changes for disks were not run apart on real hubs. The tests of `Placement` show the second and the third, each by itself.
