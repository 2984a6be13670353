# A set is its content, and epochs are the run's

## The problem

A run knew a set by a digest of up to 4,096 rows. Any other digest made another set, with a warning only if the sizes were equal. That gave two kinds of wrong model.

- **Copies passed as unrelated data.** Two Trainers packed one corpus with another `num_proc`, and got 1,999 and 1,997 rows. Of the corpus, 27% was trained twice, with no warning. A shuffle with each site's own seed did the same.
- **Different data passed as one set.** A named set was never compared, so two orders of one table lost 163 of 640 rows. Neither were the rows outside the sample.

A third kind came with them. Each Trainer derived its steps from its own batch, so two sites with `num_train_epochs=1` made 2.0 passes, at rates that were half of the peak apart.

## What to do with a copy that differs

| Option | Verdict |
|---|---|
| Share the set, and map the run's indices onto the copy's rows | Row 1,000 of one packing overlaps two neighbours of the other, and the run shuffles single rows. Tokens would repeat about as often as with two sets |
| Number rows by their hashes, so that any order is one set | It cures only reordering. Indices in `headwater data` would mean nothing to the user, and `block` would read at random |
| Refuse any second set that has no name of its own | No estimate is needed. But Trainers that each bring their own data are ordinary, and all call it "train" |
| Refuse one name with equal or near sizes | Equal shards of a corpus have such sizes too |
| **Refuse one name if the sets share most of their content** | Chosen. A name is the statement that two sets are both meant, and a Trainer names each phase's set by itself |

The last needs a sign that survives another order and another packing. A **survey** keeps the 32 least hashes of whole rows, and of stretches of 16 numbers that run across the rows' ends.
The least hashes of two sets together are a fair sample of their union. These are the stretches that both had, of 32, for the source of Python's library as words and as bytes, in rows of 128:

| The two sets | Words | Bytes |
|---|---|---|
| Every other file, against the rest | 3 | 0 |
| The same, packed from 37 tokens on | 32 | 32 |
| The files in another order, in rows of 512 | 31 | 32 |
| A tenth of the files left out | 27 | 30 |

No whole row was shared in any of these. The limit is half, far from both groups. It is a threshold, but a false refusal costs one name, and comes before any damage.
A stretch counts only if it has 8 different numbers. There are just 65,536 stretches of bits, so unrelated masks would share them all.

The ledger decides, since two sites may declare their copies at once in two regions. The rule applies only to sets with a survey, so old ledgers replay as they did.

## Reading every row

The key stays the digest of the sampled rows, or a run's done samples would come again. The survey's digest of all rows is a second check on a set with that key.
The plan was two sets for two digests. But sets that differ in one row are the closest copies of all, so they are refused too.

| `Data.of`, in CPU seconds of one run on a busy machine | The sample alone | With the survey |
|---|---|---|
| 1,000 x 128 tokens | 0.01 | 0.01 |
| 60,000 x 2,048 tokens, just under the limit | 0.06 | 1.7 |
| 200,000 x 2,048 tokens, over the limit | 0.06 | 0.12 |
| 60,000 x 784 floats | 0.4 | 2.8 |
| A table of `datasets`, 100,000 x 256 tokens with masks | 0.5 | 6.3 |
| A million short strings | 0.02 | 0.9 |

**Larger sets are a true limit.** Rows that no site reads can't be compared, and to read a corpus of terabytes at each start takes hours. The plan was to demand a name for those.
But every site would then type the same name, and nothing more would be known. A large set keeps its sample, and a survey of its head, which finds another packing. We first refused another set of its name only at the same size. A second reader showed that a copy in another order and size then trained the corpus twice.
So every other set of that name is refused, and sites with large data of their own must name it.

## Streams

The plan was to number files by digests of their bytes. But old sets must keep their numbers, so no code would have gone, and nobody could tell which file a number in `headwater data` means.
So the numbering stays, and the survey covers each file's size and 4 KB of it. Files behind URLs are surveyed by their names. A copy that is refused in the order of its names tries the order of its list.

## Epochs

| Option | Verdict |
|---|---|
| Follow the run's tokens, in units of the site's own step | It needs no new message. But two sites with their own data would each make half an epoch |
| Take the first site's steps as the run's `max_steps` | The passes would still grow with the number of sites |
| **Follow the set's done samples** | Chosen. Each allotment carries the count, and the pass's end is exact |

A warm-up in steps would still have differed between batches. So a set records its first site's batch, and every Trainer builds that site's schedule.
A later phase can't know the count at its start, so it gets a set of its own, which inherits the bars. For data that the run can't hand out, nothing counts the samples, and the job must give `max_steps` or `data=False`.

## A true epoch for samplers

To reshuffle such data, the callback added up to 2^30 to the epoch. TRL's sampler replays one shuffle for each epoch, and so took hours to begin. The callback now changes a sampler's `seed` or `generator`.
A sampler with neither still gets the large epoch, since all sites would otherwise train the same rows in the same order.

## Two ways in which a Trainer's step differed from its tickets

An independent test found both.

**A collator dropped rows,** and they counted as done. To find the dropped rows by collating again without each would cost a batch's square, and would disturb a collator that has state.
So the callback only checks, and raises an error. A batch passes if a field has an entry for each row, or a multiple of that, or if it holds each row's first eight numbers.
Rows that share no field with the batch give no evidence. They are refused if the batch has from two entries to one fewer than its rows, as when unreadable pictures are left out.

**A callback ended an epoch between two micro-batches.** The Trainer keeps those gradients for its next step, and the run had taken the samples back. To clear the gradients would be exact,
but DeepSpeed and FSDP keep some where `zero_grad` doesn't reach. The next step now doubts those samples, so the ledger lists them as repeats.
