# What is work, and what is constant

## The problem

About twenty loops from public bug reports gave wrong models with no error. A checkpoint loaded after `join` took the
run back 400 of 600 steps, a second optimizer's 950 steps never arrived, and exports had negative variances. The
wrapper guessed: every write to the weights was work, one optimizer's hook marked the steps, and `requires_grad` and
first values said what was constant.

## A copy of the weights

The library used to read the model's own memory, on a thread, between steps. A load or a swap there went out as work.

| Option | Verdict |
|---|---|
| Seal inside the step, and drop unsent work on a load | Not built. `.data.copy_` gives no warning, so a round of work is lost each time, as when averaged weights are loaded at the end |
| Check a sample after a background seal | Not built. A swap out and back can hide between two looks |
| Keep a copy as each step leaves it | Chosen. Nothing is lost, undoing is exact, and parameters may move in memory |

It has a price on a CPU. With 10M fp32 values and steps of 400 ms, on a busy machine, the loop loses 2.8 to 3.0% of its
time where it lost 0.6%, and the library holds 2.5 copies where it held 1.6. Under a profiler a step spends 5.5 ms on
the copy, 3 ms on copying merges back, 1.4 ms on merges and 2 ms on samples. Four torch threads were slower on that
machine (5.4%). On a device the copy stays in its memory, which wasn't measured.

## Lending the memory

That price was a regression, so on a CPU the copy is now made only if someone writes. After a step the wrapper takes a
`torch._lazy_clone` of each parameter, and drops it just before the next one. A write in between, through `.data` too, moves the
parameter to new memory and leaves the library with the old. Holding is always safe, and only letting go needs care: it waits for the seal, comes after a
closure, and is skipped for a step that will be dropped.

| Option | Verdict |
|---|---|
| Seal inside the step, and go back to the last seal on a load | Not built. The seal takes about 15 ms a round, 2% by itself, and each load loses a round |
| A faster copy in C++, on several threads | Not built. About 1% on paper, and the memory stays |
| Write protection by `mprotect` | Not built. It needs a handler for SIGSEGV in the user's process |
| Copy on write | Chosen. The calls are private to torch, and were run only with 2.13 |

With `bench/client/overhead.py` (10M values, steps of 400 ms), the library holds 1.5 copies where it held 2.5, and 2.1 to 2.2 at joining
where it held 3.0. The machine was at a load of 100 to 200, so the loop's lost time says little. The training thread's own CPU time is
6.2 ms a step, where the profile of the copying form had 15.4. That is 1.5% on so busy a machine, against a target of 1%. Merges take
1.3 ms of it, samples 1.7, and the rest is Python's work for each of the 100 tensors. Reading the samples in C++ saved about 0.5 ms in one run, and was left out.

- A parameter that was written to is copied after each step as before. It no longer moves back, since that freed memory that the loop could still point to.
- So are those that can't be lent: views of a flat buffer, mapped files, channels-last weights, and ones that NumPy has a view of.
  `data_ptr()` counts as a write, and an LSTM's forward pass makes one. Convolutions, attention and embeddings don't.
- We guessed that the copy was all of the loss. Python's work for each tensor was as much: a weak dictionary, and three samples a step.
  A loan that is intact proves that nothing was written, which spares one sample.
- An exception inside `optimizer.step()` leaves the memory unguarded, and no hook runs. The next step or `leave` raises if the weights have jumped since.

## Taking the loans out

A loan lets an optimizer write into the library's copy before anyone knows whether its step counts. Independent tests showed that twice: [another rank drops the step](bugs/load-on-one-rank-drops-half-a-step.md),
and [the step never ends](bugs/leave-in-a-step-repeats-a-batch.md). A load between two optimizers' turns is a third case.

| Option | Verdict |
|---|---|
| A second vote, before the optimizer writes | Not built. Stages may have different numbers of optimizers, and it mends only the first case |
| Lend only with one rank and one optimizer | Not built. An interrupted step would still cost all unsent work, which in an outage is a lot |
| No loans | Chosen. One method writes the copy, after the ranks have agreed. Two private calls of torch and the guess about interrupted steps are gone |

The price is the one above: a copy of the rank's parameters, and about 9 ms of a step of 400 ms. We didn't measure it again. Sites on a device never had loans.

## Telling a load from an edit

Release 0.5.0 replaced these guesses with [an exact comparison](exact-edits.md).

`load_state_dict` has a hook. Anything else is judged on about 64 values of each tensor: a load is over 1.5 times a
recent step, and changes most trained tensors, or most of one.

- Size alone fails: a critic's first clamp is as large as a load. So an edit that comes back after two dropped steps is
  work. That in turn would pass a loop that rolls back at every step, which is why the hook is needed too.
- Direction fails: a load of foreign weights points nowhere in particular, and can't be told from `weights += 1`.
- One changed sample isn't enough: `Embedding(max_norm=...)` rescales single rows in its forward pass.
- The step after a load is dropped, as its gradient is that of the loaded weights. Ranks can then agree on the load in
  the vote that they hold anyway.
- A way to declare a large edit as work was left out. The default rule would whiten, amplify and limit it.

Tried on two sites under the defaults, beyond the tests: WGAN's clamp, renormalized rows and an 80% mask each cost two
steps. SAM, L-BFGS, spectral norm, a compiled optimizer and optimizers in backward hooks cost none. An average with a
decay of 0.9, and a bf16 checkpoint ten steps old, were both found when copied in through `.data`.

Size alone also let a small load pass, and the pulls of a Lookahead written by hand. But any load replaces what the last step made.
So a change of three quarters of the places that the step moved is undone however small it is, unless it is a habit. The price is
two dropped steps for a loop that edits all its weights a little after every step, and an error for one that does so now and then.

## Loads at NumPy and C++ sites

These show their weights once a step, so a load and the step after it come as one change, and no copy is kept. `Jumps` takes a change
for a load if it is 4 times the recent steps and lands near an earlier sample. A first step, or a jump by a quarter of the weights,
isn't sent until two more steps have shown whether the size stays. So a warm restart costs nothing. The site then takes the regional
model, which loses its unsent steps. A load of under 4 steps passes, and so does a late one of a checkpoint from long before joining.

The first form measured a change by its norm. One sampled mark of the lab's synthetic sites outweighed all other places, and ended
those sites. A rare word's row would do the same, so the size is now a median. It also ended a site that had converged: its steps were tiny until a merge moved
it, and the next one went back to where it had been. So a merge now counts among the recent steps.

Both this and the next guess still ended honest loops. [training-code-retried.md](training-code-retried.md#false-alarms) has what changed.

## Searches for the learning rate

Release 0.3.0 deleted this guard, and states [a contract](contracts.md) in its place.

Their steps are real steps, all sites may make them at once, and the load that ends them comes too late. Holding back work while the
rate rises would make them work, but a long warm-up would then be stale. So the wrapper raises when the rate has grown by one factor
three times in a row, unless it is below a scheduler's base rate, or when it doubles after a load. A linear sweep, and a grid that begins with its
highest rate, aren't seen.

## Optimizers with their own weights

Projecting a step on the merge before it doesn't work: with momentum and rounds of one step, a healthy step also points
against the merge (calculated). A probe that perturbs weights would change training. So the wrapper looks through
optimizers that aren't torch's for a tensor that equals the weights or is near them, at steps 1, 2, 4 and so on. This
also refuses harmless copies, such as Prodigy's first weights. Adding each merge to such copies would make all of them work.

## Frozen weights

A digest would refuse a base in bf16 beside one in fp32, and RoPE tables from two kinds of machine. So a fingerprint is
the norm and three fixed projections, compared to 0.001%, or to the type's rounding. They are in version 0's manifest,
outside the layout that sites must match, so older runs still take their sites. The site compares them, since only it
knows when its framework has loaded.

## Buffers

- The wrong variances came from the 8-bit codec inside a region, where a block mixed them with a count of batches.
  Buffers are now lossless there. The worst exported variance of a small BatchNorm is 6% off its site's.
- Regions' corrections of one error can still add up past zero. Sites and exports take the magnitude, since zero would
  blow the layer up. Logarithms, or averaging values in place of changes, would have changed what stored steps mean.
- A wide value is a sum of two or three floats, and infinity has a stand-in near zero. The hubs need no change.
- Averaging can't give a valid queue position, and a counter looks the same until it wraps. So an integer is sent only
  while it moves by ones, and a site never takes a merge on one that it changes. The export of a position is stale.
  One that jumps is sent too, once it has only risen for 64 steps and is past the length of every buffer of its module, so that it can index none.
- A layout can't follow a buffer that changes its size. The ones in torch that do are quantization's observers of weights, which
  `join` now runs once. Any other still raises.

## Tied weights in exports

`safetensors.torch.load_model` refuses a file with both names of a tied tensor, and a strict `load_state_dict` refuses
one without. No file passes both. The documented call is the second, so exports keep every name.
