# Giving real loaders the run's samples

[Leases](data-leases.md) make a sample done when the ledger applies the work that names it. This entry is about the other half: naming the right samples, from loops that we don't write.

## The problem

With the Trainer's callback, six members and one epoch's steps, 39% of the rows were trained once, and 25% twice or more. Each member had only a seed of its own.
The same job, with a crash, a pre-emption and a late member, now trains 95.6% once and 0.1% twice. Its faults leave too few steps for the rest.

## Which step holds a batch

A loader takes a batch long before the loop trains it. If the site names a batch too early, a stop leaves samples done that no step trained. If it names one too late, they are trained twice.

| Option | Verdict |
|---|---|
| The loop calls `use(batch)` | C++ does this. But a `DataLoader` gives the loop tensors, and no id |
| Each step takes the oldest N batches | Wrong, silently, if the user forgets gradient accumulation or skips a batch. It remains as `per_step`, for prefetchers that we can't see into |
| Count the batches taken between two steps | Right in the steady state, but the first step and the last ones are ambiguous |
| A `DataLoader` class of our own | Frameworks build the loader anew from its batch sampler, and would lose it |
| **Ask the `DataLoader` what it has delivered** | Chosen. It is right for any number of workers, any accumulation, batches out of order and an early `break` |

The price is that the sampler finds its loader on the call stack, and reads two private fields of it. A test with workers fails if torch changes them.
The Trainer needs none of this, since its callback sees each step's batches.

**Skipped steps.** Our first idea was to give a skipped batch back at once. But it is then the very next batch. One that always overflows would halve the loss scale for ever, and the usual
overflows of a job's first steps would all fall on one batch. So a skipped batch waits until a step has succeeded, and gets one more try.

**The end of a pass.** A sampler can't wait for lost samples while its own loader holds untrained ones: that is a deadlock. So the library tells "more is on its way" from "none is free".
The sampler waits through the second only if it has no untrained batch, and sends its last steps meanwhile. Otherwise it ends, and `remain` does the waiting.

## Telling sets apart

A name or a path would let members with different data split each other's rows. A digest of everything takes hours. So the digest has the length and up to 4,096 rows, at a golden-ratio stride.
Sets that differ in one row in a thousand are then told apart 98% of the time (calculated). The manual says when to name a set yourself.

Reading rows has side effects. Random augmentation would make every site's set another one, so the rows are read under fixed seeds. A data set that opens its files at the first
read would share them among all forked workers afterwards. So the callback reads in a worker if the Trainer has any.

## What stayed of the reseeding

We hoped to delete all the code that gives a Trainer's loader a seed of its own. Only the rotated sequential sampler went. A sampler that groups rows by length sorts across 50 batches, and a
lease's batch goes whole into one step. A stream that skips, takes or interleaves can't be read file by file. Those keep their reseeding, and get a warning.

## When a file is done

At first a file was done with the step that had its last row, and [faults lost rows](bugs/stream-loses-rows.md).

| Option | Verdict |
|---|---|
| Number the rows within files | Exact. But each lease would read its file from the start, and the lengths are unknown |
| The site trains lost rows again from memory | They are lost if the site crashes too, since the file is done by then |
| Every update that ends a file waits for earlier verdicts | With small files, rounds would slow to the pace of versions, and stop in a cut |
| **A later update names the file, once the verdicts have come** | Chosen, since no message changes |
| An empty update names a leaving site's last files | Not tried. All ranks would have to seal it, and the update rule would see a delta with no work |

The price is that one lost update repeats whole files, and the ledger doesn't count those rows.

A site that left right after a seal also repeated the files that it had just finished, as two existing tests showed. So the update that ends a file now waits up to 5 s for the verdicts.
That helps only where versions are quick. With very small files such a site sends one update for each verdict, and we haven't measured what that does to the loss.

Our first try asked whether to delay a seal before the library knew that the step ends a file. A last file could then be trained again and again, since no update followed to name it.

## What it gains

Less loss than we had guessed. [Benchmarks](../docs/benchmarks.md#one-pass-with-leases-and-with-seeds) has the runs. After 1,000 steps the loss was 0.7% lower, and every run with leases beat every run with seeds.
After 250 steps there was no difference, and leases were worse on two seeds of five. Our guess is that a model of 250K values can't memorize a row that it sees twice, so a repeat
is worth nearly as much as a new row. We didn't measure a larger model.

## The lab's check

Each step of a lab site records its samples, and already marks one cell of the model. So a snapshot shows which samples a version holds, with no new marks and no change to the other checks' noise.
The checker compares that with the output of `headwater data`, at the end and before each restore. It shares no code with the hubs, not even the shuffle.

Two mutants show that it can fail. In one, an update forgets the samples of every fiftieth batch. In the other, a restore returns no samples. Ten chaos seeds, four of them with restores, kept P9.
Two of those broke the time limits of P5 or P6 on a starved machine, and the one that we also ran without samples did so too.

In those runs, up to 7% of the steps found no batch ready. That was with a set of 104 samples, whose passes take under a second. With 4,000 samples or more, it was at most 1.1%.
