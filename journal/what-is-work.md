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

## Telling a load from an edit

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

A load that is no larger than a step and fires no hook passes as work. It moves the run by that much.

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

## Tied weights in exports

`safetensors.torch.load_model` refuses a file with both names of a tied tensor, and a strict `load_state_dict` refuses
one without. No file passes both. The documented call is the second, so exports keep every name.
