# A hub's disk

## The problem

A vote is a claim about a disk, so the store must know after any crash how much of its past it can vouch
for. Three cases look alike at a start and need different answers: a write that was torn and never
acknowledged (cut it), damage to an acknowledged write (the disk counts as lost), and a whole but old copy
(recover from the others).

## Telling a torn tail from damage

| Option | fsyncs for an append, calculated | Outcome |
|---|---|---|
| Checksums alone; a bad last record is torn | 1 | A flipped bit in the last acknowledged entry passes as a torn write |
| Two head slots, written in place in turn | 2 | Damage to the newer slot looks like a torn write to it, which silently makes an old disk |
| A head file, replaced by rename, that counts the fsynced entries | 3 | Exact: a renamed file is never torn, so any bad byte in it or under its count is damage |

We took the third. A hub appends once a version, which is seconds apart, and catch-up appends in batches.
The acceptor's record lives in the same file, so a vote costs two fsyncs. Only the third was built.

An embedded database was ruled out without a trial: payloads are large, written once and deleted whole,
which is a file's job, and we would still need our own answer to the three cases.

## The same-boot counter

The design has a counter. A plain count can be reached twice: restore an old disk, recover, write a few
times, and a copy from the abandoned history carries the same number. So the counter holds a random stamp
that each write replaces. The head also keeps the stamp before it, which makes a crash between the disk's
write and the counter's harmless without costing a quorum. A start that finds no match deletes the counter,
or swapping the newer disk back in would match again. "Lost" is itself stored, or a second restart would
find a repaired, valid-looking disk with no promises on it.

## Failed fsyncs

Linux marks pages clean when their fsync fails, so they read back well, and a second fsync succeeds
without writing them. That outlives the process, so "fsync what you read at start" is not enough. The
store never relies on a second fsync. A payload's name becomes `.sealed` only after its fsync succeeded,
and a `.part` file is copied at the start. Ledger entries past the head's count are dropped and fetched
again.

## What the tests found

`tests/store` puts a disk in memory behind the store, with that fsync behaviour, torn writes, and names
that are lost until their folder is synced. It runs 1,000 seeds of 30 crashes each, flips every bit and cuts
at every length of each file, and tries 20,000 misdirected writes.

The last found a real hole at trial 3,521. Records carried a checksum and a tag but nothing of their file,
so ledger entry 1, written into a payload at a record's boundary, passed as shard 1. A record's check now
covers the file's magic and the payload's name.

## Starting from a file

A safetensors file has no order of tensors, and doesn't say which are buffers or tied. The flat vector
depends on all three, and version 0 is permanent, so a wrong guess would make a run that refuses every site.
`export` therefore writes them into the metadata, and `init --from` takes only such files. Any other
checkpoint goes through the training script, whose weights become version 0.
