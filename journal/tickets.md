# A step names its batches

## The problem

The run must know which samples each step trained. Until 0.4.0 the wrapper [worked that out](data-loaders.md): a step held all batches that had reached the loop.
To see them reach the loop, it patched a `DataLoader`'s iterator, and looked for Accelerate and Lightning on the call stack.

Two rounds of fixes didn't end the bugs, because two loops can make the same calls. One that drops a batch looks like one that accumulates it.
In an earlier trial, 60 drawn loops dropped, filtered, split, sorted and queued batches. On 0.4.0, 36 lost samples, 21 ended in an error, and 3 were right.

## The options

| Option | Outcome |
|---|---|
| Better guesses | No guess can part loops that make the same calls |
| A batch counts when our own iterator yields it | It ends the stack walking, but a dropped or queued batch is still lost |
| A call after each backward pass | It shows only that a gradient was made. A later `zero_grad` loses the batch, and DeepSpeed and Megatron keep gradients where we can't watch them |
| A ticket for each batch, which a step names | A sampler that sorts or splits batches has nothing to name |
| **A ticket for each sample, which a step names** | Chosen. An earlier trial lost no sample in 120 drawn loops |

A ticket never expires. If its samples were handed out again, the first step makes them done, and the ledger records the second as a repeat.
So the rules for taking batches back are still guesses, but a wrong one costs a recorded repeat, and never a sample.

## What it costs

The trial had a Python object and a tuple for each sample, and the ranks pickled them. A step of 4,096 samples took 22 ms, against 1.3 ms before.

| Change | What it gained at 4,096 samples |
|---|---|
| Stubs as rows of one array | All books became a few NumPy calls |
| Hiding the indices from the garbage collector | Making them took 14.8 ms in a process with torch, and 0.5 ms with the collector off. We had blamed the allocations, but the time went to full collections |
| One dict for all of a batch's indices, filled only if the loop takes the batch apart | A step's added time fell from 4.0 to 2.1 ms |
| A loader that takes the array, with no indices in between | The added time fell from 5.0 to under 0.9 ms |
| Counting a stream's rows once a step, unless a file may end | The step fell from 13.8 to 10.3 ms |
| A hash of the batches in the ranks' vote | No gather, unless a rank names less than its part |

The last measurements are the CPU time of the loop's thread, for taking a batch and stepping a tiny model. They are medians of 280 steps.
The machine was crowded, and ran two to three times slower than in the trial. Each cell has the range of three alternating runs. The new code also has the exact comparison of the weights.

| Way | Samples | 0.4.0 | With tickets |
|---|---|---|---|
| `batches` | 32 | 2.1 to 2.4 ms | 3.3 to 4.2 ms |
| `batches` | 4,096 | 2.5 to 3.4 ms | 4.5 to 5.8 ms |
| `loader` | 4,096 | 3.7 to 4.2 ms | 3.9 to 5.3 ms |
| `stream` | 4,096 | 3.9 to 7.6 ms | 9.8 to 10.4 ms |

A stream's means are about level, 6.8 to 11.8 ms against 10.1 to 10.8 ms, since 0.4.0 made an object for each row, and paid for that in collections.

Without `give_back`, the ledger lists every sample that a loop passed by as a repeat, since the loop may have trained it. Two ranks that dropped 40% of their rows had 22 repeats listed among 48 samples, and had trained one twice.

## Where we left the trial's design

- **A step outside a block is an error whenever batches are out,** and not only before the first block. Otherwise a last, short step without its block would repeat samples with no record.
- **Two steps may name one batch.** The trial refused that, but PPO and data echoing do it on purpose. Only a list that grows from step to step is refused.
- **An iteration that takes a batch again is no longer old.** In the trial, the older of two live iterations lost its read-ahead at every step.
- **At the data's end, an overtaken batch comes again only if no newer one is out.** A worker may still be reading it.
- **A `collate_fn` is checked by its batch's length.** That can't part a function that drops rows from one that packs them, so both are refused, and the error shows `keep=` and `packs=True`.
  The check is blind to a batch that has some other field of just that length. With no `collate_fn`, nothing needs checking.
- **A thread's process group belongs to its set.** Before, a group was used again once every rank had freed its last user, which depended on the garbage collector.

## The search for a bad sample in zipped sets

A loop that takes a batch of two sets in each step makes no step while it waits for one of them. The search used to release the other set's suspects then, and those spoiled every later trial.
`Stock.TheSearchInZippedSetsEndsAndFailsOnlyBadSamples` draws two or three sets of unequal sizes, one of them perhaps endless, with one to three bad samples.

| Search | Loops | Failed the wrong samples | Never ended |
|---|---|---|---|
| As in 0.4.0 | 1,000 | 282 | 6 |
| A second failure counts only once the first one's companions are applied | 1,000 | 282 | 6 |
| The waiting set gives a sample that is done | 1,000 | 0 | 0 |
| Both | 20,000 | 0 | 0 |

The second change gains nothing by itself. We added it for one loop in 2,000, in which two different bad samples rode along with a sound one.
Our first form gave no sample until the site had finished one of that set. With real hubs, 3 of 24 loops over small sets then still failed a sound sample. Now any sample stands in until then, and a failure beside it must happen twice.

An earlier objection was that a loop which never reads the trial's set would get repeats for ever. It gets one: if that step has nothing of the trial's set, the search makes way as before.

## Ranks that read a stream differently

Every rank reads whole files, and trains the rows at its own positions. Only a docstring said that all must read alike.
Two ranks that shuffled each file with their own seeds left 93 of 400 rows untrained, and the pass was done.

| Option | Outcome |
|---|---|
| The first rank reads, and sends the rows | Not built. It pickles every row, and some can't be pickled |
| Common seeds around each read | Not built. It misses a generator of the loop's own, and a row that only one rank can't read |
| Comparing counts, or a few rows | Not built. It misses two ranks that each skip another row |
| Accepting rows of which any field agrees | Not built. A constant field would hide a shuffle |
| **A running CRC-32 of every row and every file's end** | Chosen. Augmented rows look like other rows, so such a job gives `key=` |

A row is summed when it is read, since the loop may change it later. The ranks compare before their next message of any kind: one whose file ends early would otherwise ask for a file while the others ask for a vote.
An object that can't be pickled is left out of the sum, as long as the rest tells the file's rows apart.

On a crowded machine, a row cost 1 µs for an int, 8 µs for 4 kB of text, 9 to 14 µs for an array of 2,048 tokens, 42 µs for a list of those, and 0.6 ms for a 224-pixel image in floats.
A site of one process pays nothing, and nor does a Trainer, whose first rank reads for all.

A stream's `give_back` used to be a call that all ranks had to make, so one rank's call hung the site. It is now only noted, and the ranks exchange their notes before each batch and each step.
With the comparison, that adds three small reductions to a step, and one for each file. We haven't timed them.

## What stays a limit

- **A false word.** A loop that clears its gradients and still names their batches loses them. Only the loop knows what is in its gradients, since stacks keep them in buffers of their own.
  The site does see a step of torch's own optimizers that has no gradient at all, and counts none of its samples. Another optimizer may train without gradients.
- **Two samples that are never trained apart.** If each step holds one of each, and neither set has another, no step can tell which is bad.
- **The last pass waits for a cut to heal.** Whether samples came back depends on verdicts that only a majority has. A site that ended its loop instead could leave them with nobody to train them.
- **A busy Trainer's last steps.** If the others have ended the run meanwhile, those steps are past the bound on staleness, which forbids applying them. Their samples are listed as not done.

## What a tester found

An independent test of new loops lost samples in the adapters, which make the statement for the user, and so can make a false one.

- **A batch that was given back inside its block still counted.** The later word now stands.
- **Accelerate's and Lightning's adapters named batches whose gradients the loop had cleared,** as the usual guards against NaN and against a lack of memory do. They now note how many gradients there are and how often each was written, which needs no wait for a device.
  Only if that has changed between two passes do they look whether all are gone or zero. Those batches are then not named, and come again as recorded repeats. They are not given back, since a wrong look would then hide a repeat.
  Asking only whether any gradient exists would have been simpler. But DeepSpeed and FSDP keep theirs elsewhere, so every batch would have been dropped.
- **A Lightning trainer with only `max_steps` made empty epochs for ever** once its data had ended. The callback now stops it.
- **Still open:** when Lightning reloads a loader, it makes an iterator, drops it and makes another. With workers, the first has read the last batch ahead, and looks like a prefetcher that still has it. After three such epochs the batch fails. Nothing is lost unseen.

## A second test

- **The Trainer's callback named cleared batches too.** It now shares the other adapters' watch, and looks around each backward pass and each `training_step`. It doesn't look after clipping, which writes to gradients that may truly be zero.
  The ranks agree on the most batches that any has cleared. Those are listed as repeats, and also given back: a step's batches are one draw, and a partly open last draw would hold the pass.
- **A set that reshuffled itself in `set_epoch` had rows trained 1 to 5 times in 3 epochs** on two sites, which were in different epochs. About 16 rows of such a set are now compared whenever the loader begins.
  Hiding `set_epoch` would have silently stopped an augmentation by epoch, and a few rows can't tell that from a shuffle. So both are refused, and the error shows `check=False`.
- **A `collate_fn` hid rows that were `None`,** by refilling the batch, or by returning two fields for two rows. Such a row now raises an error before the function sees it.
- **Lightning ended its only epoch with the pass not done,** when samples came again after a hub's restart. The callback now adds an epoch, but only if the data's end, and no limit of the user's, has ended the last one.

These are still open:

- A Trainer's `training_step` that makes no backward pass, or that clears DeepSpeed's gradients, changes nothing that the watch sees.
- A set without `set_epoch` is never compared again.
- Other dropped rows are seen only by the batch's length.
- A Trainer in epochs counts failed samples as over, so a new site has no epoch left in which to try them.
