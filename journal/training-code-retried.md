# Ordinary training code, tried again

[what-is-work.md](what-is-work.md) describes the wrapper's checks. They were then tried from the docs alone, with 112 new
loops, by a model that hadn't written them.

## Method

Each loop fits a small MLP to a fixed teacher, mostly for 300 steps of 8 ms. It ran once alone, and once on two sites of one region
under the default rule. A loop passes if the export's held-out loss is near or under that of the loop alone (typically 0.06
against 0.09) and what the loop meant to do shows in the export, or if it raises before harm is done. Twelve loops that edit
their weights at every step ran again for 1,500 steps, to look for false alarms, and raised none.

These were right at once: EMA and SWA as copies and as swaps, four forms of SAM, GradScaler, L-BFGS, Muon, Adafactor,
restoring the best weights, weight and spectral norm, LoRA merged for evaluation, gradual unfreezing, optimizers in backward hooks,
sparse embeddings, quantization observers after one pass, `torch.compile` and Accelerate. So were six Trainer jobs (resumed,
stopped early, with a slow member) and four schedulers. Lookahead and schedule-free optimizers were refused by name.

## Wrong answers

| Loop | Before | Now |
|---|---|---|
| Prune once by hand, then mask the gradients | 2% of the weights near zero, for 30 to 80%. It was undone as a load, or limited by the hub | An error two steps later |
| `torch.nn.utils.prune` in rounds | No zeros, for 67%. The float mask was averaged with shares that don't add up to 1 | An error at the next step |
| Reset or replace the head | Undone, with a warning | An error |
| A target network, copied every 25 steps | Loss 1.53, where the untrained model has 1.6. Its jumps got the updates limited to 0.03 to 0.14 | An error. With `buffers`, 0.058 |
| 20 optimizer steps, then 300 by hand through `autograd.grad` | Loss 0.30 for 0.11, and `leave` succeeded | An error after 256 passes |
| Train a twin, and load it into the joined model | Loss 1.60, and `leave` succeeded | `leave` raises |

The first, third and fourth have one root: a large edit was either a load, to be undone quietly, or work, and it may be neither.
The hubs whiten, amplify and limit a jump, so it can't be delivered as it is, and an error is the only true answer. A load is now told
by its extent: no checkpoint holds the values that the last step has only just made, so a change that spares such a tensor is an edit.

Telling clamps from loads by their direction was considered and dropped. A rollback of weights that have been growing also
shrinks every value.

One pruning loop still passed after that change. The sample's stride was 65, and the mask kept every fifth value. Worse, in a
square matrix the stride was a whole number of rows plus one, so the sample saw only the first 64 columns. The stride now
shares no factor with 30, and is no round part of the size. Of 168 usual shapes, 167 have a place in each eighth of their columns.

## Sound loops that were refused

| Loop | Cause |
|---|---|
| WGAN that clamps before each of 2 or 3 critic steps | The generator's step came between, with no clamp, so the clamp passed for a load. The verdict now waits for the tensor's own optimizer |
| Noise added after each step | A bias of 4 values passed 1.5 times its usual edit, and the third time would have been an error. One tensor's habit may now vary 30-fold |
| Gradients at 20 perturbed points, then the weights put back | They counted as unseen steps |
| A TorchScript model | Two crashes in `join` |

A first fix let merges in while the verdict waited. A merge could pull the critic inside its bounds, so the clamp never came
back, and one site of two raised. Those steps are now dropped too. Reading the code showed one more hole: in a new run, a clamp
after each step made a load through `.data` look like a habit. An edit must now come back at a quarter of its size or more, in three
quarters of its tensors. Ranks also vote on the kind of change, so that they raise together.

## Open at the time

[what-is-work.md](what-is-work.md) has what became of the search, Lookahead, the counter and the copy.

- A search for the learning rate on the joined model, made by both sites, ended at a loss of 9.4. Its steps are work, and the load after it is undone.
- Lookahead written by hand, or Reptile through `load_state_dict`, can't be told from loads of averaged weights. The first is
  refused at its third large pull, and small pulls pass as work and take back a part of each merge. The second trains without its pulls.
- The rounding of a site's last update is never sent. After ten steps of up to 0.02, a weight was up to 0.007 off at the default
  widths, and 0.0008 at 8 bits. The test of gradient accumulation allows 0.01 and failed once, so it now runs at 8.
  It stays so. A further update with only the rounding would be whitened to the size of a step. A lossless last one would take six times
  the room at a hub when all sites leave, and misses a site whose last step had been sealed. Nor is there loss to gain: with every
  update lossless, `bench/client/restarts.py` ended at 0.2438 ± 0.0008, against 0.2415 ± 0.0004 (6 and 8 runs).
- A counter that jumps keeps its first value in exports, unless it is named in `buffers`.
- A mask that is applied after every step arrives slowly, since its first jump is limited or refused: 65 to 80% of the weights were
  near zero in exports, for 80%.

## The price of the copy

With 10M values and steps of 400 ms, a step spends 7.3 ms of CPU time on the copy, 4.2 on copying merges back, 1.6 on merges and
2.3 on samples (`bench/client/overhead.py`, on a busy machine). The target of 1% is 4 ms, so the copy alone misses it.

| Option | Verdict |
|---|---|
| Copy only at steps that seal or merge | Not built. A load through `.data` before `leave` would lose a round of work |
| Copy on a thread, during the next pass | Not built. Loops swap weights right after a step, so it needs a second copy to fall back on |
| Copy on write, with `torch._lazy_clone` | Probed: 0.2 ms in place of 7.3, and it sees writes through `.data`. But the call is private, a write through an earlier `numpy()` view changes the clone too, and even `data_ptr()` makes the copy. It is the most promising way to 1% |

## Tests that had become looser

| Test | Finding |
|---|---|
| Steps in an export under the default rule | It allowed 0.15 to 1.7. With the closing version 26 checks gave 0.96 to 1.02, so it allows 0.8 to 1.2. One test gave 0.30, because an idle site kept the run from closing |
| Channels-last weights | The change had shrunk from 20 times the tolerance to 5. It is 20 again |
| Ranks | They had been given one seed, which hid whether `join` makes replicas agree. They have their own again |
| The entropy codec's error | It was bounded only after the best rescaling. The decoded values' own error is now bounded too |
| Exactly-once marks | Stricter at the widths that hubs choose, since every delta is falsified. The slack is wider at 2, 3 and under 1 bit, and a little at 4, where the report names what it can't judge |
| The codecs' and `plan`'s other tests | As strict as before |

## False alarms

After loans, `Jumps` and the check for searches were added, another model that hadn't written them tried 53 new, honest loops, each once
before and once after the fixes, on a busy machine. Sixteen were NumPy loops on 256 weights, for 500 steps in two regions. The other 37 were PyTorch loops of 120 steps on one site.

Right at once: oscillating momentum, cosine restarts, exact line searches, batches of one, converged runs and Adam with no warm-up. In PyTorch:
OneCycle, cyclic and restarted rates, views, `numpy()`, EMA copies, saving at each step, weight norm, `torch.compile`, and fused and foreach optimizers.

| Loop | Before | Now |
|---|---|---|
| NumPy: loss spikes, wrong labels, Barzilai-Borwein steps, two tasks in turn | Ended at steps 76 to 362 | Nothing is undone |
| NumPy: logistic regression on 20 rows | 3 rounds undone | None |
| NumPy: a solver, and a running mean | Ended at step 2 | The first three steps are undone, with a warning |
| Four exponential warm-ups: by hand, from a base rate of 1 (twice), by `ExponentialLR` | Ended at step 4 | They train |
| A warm restart from the best checkpoint | Ended as a search | It trains |
| Weight decay by hand at every tenth step | Ended as a load | An edit under a tenth of a step is work |
| `data_ptr()` or a DLPack view, taken after `join` | It pointed to freed memory after one step | It stays good |
| A clamp after each step, when the hub called for the first step | Every later update was refused as huge. A test failed by chance | A first step isn't sent alone |
| `data_ptr()` taken before `join`, and again after it | The two differ | The same. The manual says so |
| A load together with a rate 30 times higher | Ended as a search | The same. It can't be told from a grid |

`Jumps` measured by the last ten steps or so, and ended a site at its third guess. Training can jump exactly as a load does, so it now
measures by the largest step, which halves in 700 steps, and an undone jump counts among the steps. The price is that a second load soon after a first
is sent, as is one under 4 of the largest steps. Only the hub's limit bounds those. In a new run the first step is undone, and is an error only if it doesn't come again.

An exponential warm-up is a search until it stops. So a search now raises only when the rate has grown 300-fold and a step moves the
matrices by 3%. In the test, the run takes under 0.4 of a search that would move each weight by 41, where it took nothing.

A parameter that something has written to, or taken a pointer of, now keeps its copy for good. That costs what the copy cost before loans.

From the manual alone, one run went through a whole model, two tensor-parallel ranks with a fused matrix, two renamed pipeline stages, bf16 with masters,
and a restart with `resume`. After each, the export was within 0.12% of the way that one process went on the same batches. A load after `resume` cost its one step (1.8%).
