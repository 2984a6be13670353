# State it, or be refused

[Earlier rounds](contracts.md#what-cant-be-known) left a list of loops that send a wrong model, each beside a sound loop that makes the same calls. Each had a test that was expected to fail.
Those rounds refused to require a statement, since any requirement stops some sound program. But that program stops once, at its start, and the other trains a wrong model for weeks.
So each silent default is now an error that shows the line to add.

## NumPy and C++

| The library guessed | The loop now says | What went |
|---|---|---|
| That a loop without `before_update` makes no loads | `before_update`, before every step with tokens | The unmarked mode |
| That a change between steps is a load, or an edit if it came twice | Nothing may change there after the first step | A warning that left a clip undone for the whole run |
| That no reported decay means none | `decay=`, or `ReportDecay({})` | |
| From reference counts, whether an array was rebound | `step(arrays=...)` | `rebinding.py`, 85 lines |
| From when the tensors changed, whether they mirror a device | `SiteOptions::memory` | Three flags, and a table of cases in the manual |

**A mirror can't be a flag that defaults to false.** An undeclared mirror would then be taken for the weights, and a busy rank's stale part would be handed in without a word. That is worse than before, when both ranks were told.
So a `Step` with a plan needs either value. A loop of one rank gives no plan, and needs neither.

**A merge after a wait needs a statement too.** The first idea was to merge in `before_update`, which every loop now calls. But a loop that computes on its own copy reads the arrays back after `step`, and would write old weights over that merge.
[That had erased confirmed work before](bugs/wait-is-half-a-step.md). Dropping the first step after each wait would be safe for both kinds, but at the end of a set each try may wait again. We built neither. `merge_early` says which kind the loop is, and only a loop that takes the run's samples must give it.

**The tests were ported by a script.** Over 30 files use a NumPy site only to feed a hub. They got a subclass that always has a step open, so their checks didn't change.

## PyTorch

| Case | Now | Turned down |
|---|---|---|
| A buffer changes | An error, unless `buffers` or `local` names it, or it is a known statistic | Trusting every buffer of torch's own layers: `prune` puts its mask on a plain `Linear` |
| An unknown optimizer | It must be in `decay` | Asking only if a setting looks like weight decay, which missed dual averaging |
| Several optimizers | A block, if a forward pass comes between two of them | A block for any two: Muon beside AdamW is an ordinary job |
| Equal matrices in two stages | `places`, checked before and after the run's weights arrive | Watching them move, which took 70 lines and three thresholds, and missed two cases |
| A scheduler ahead of the run | `start`. A lead in an old checkpoint is turned into one | |
| A cut of the rate beside an unknown scheduler | Every scheduler gets [the trial](bugs/catch-up-undoes-a-cut.md). An unknown one gets it twice, and is refused if the two differ | Refusing every subclass of `LRScheduler` |
| A `state_dict` that exchanges names | `places` | |

The known statistics are a table by package, in `model/buffers.py`, and not a part of each adapter. A plain loop with a model of transformers has no adapter.

Naming an int32 or int8 buffer widens its type in the run, so the cure would have locked a site out of its own run. A site that is refused now tries the narrow type too.

A forward pass shows in autograd's count of recorded operations. A hook on the model would miss a GAN, whose outer module is never called. A loop that makes its gradients without autograd isn't seen, and needs the block all the same.

That rule took three tries, each corrected by a test. Refusing any pass inside an open step stopped sound loops whose last optimizer sits out. Sparing an optimizer that is back from sitting out let tasks through.
Now a pass is refused only where the order of the optimizers goes on. Where that order begins again, the pass begins a new step.

The check of buffers keeps a copy of each one that may not change, and compares it at every step. These are medians of 31 calls on one busy core:

| Buffers that may not change | The check | The step's own copy of them |
|---|---|---|
| None, as in most language models | 0.001 ms | |
| 200 of 64 values | 1.4 ms | 0.5 ms |
| 12 causal masks of 1,024 by 1,024 floats | 13 ms. As bytes it took 20 ms | 9 ms |

Checking a NumPy step's 1,000 arrays takes 0.05 ms, or up to 3 ms if all are new views.

## Without stack frames

| Read before | In its place |
|---|---|
| The outermost frame's bytecode, to tell `sys.exit` from a return | Nothing. The library's copy has only finished steps, so every exit hands that in. An exit inside a step used to drop them |
| A worker's exit code, in its frame | The exception in flight. A newer Python has none by then, and the finished steps go in |
| A pool's queues, to leave between tasks | The first step in a pool needs `with site:`. A handler for SIGTERM would keep a pool from killing a task that hangs |
| The optimizers on the stack | Hooks in pairs, and a guard around a `step` that may call others, since no hook runs after an exception |
| The name of the function that makes an optimizer's state | That step has no state, a rate of zero, gradients of zero and `closure=None`. The last keeps ranks in agreement, since one stage's first real gradients may be zero |
| The caller, to find a replica of `DataParallel` | A replica doesn't inherit the site's attribute |

## Huge values in buffers

A mask that went back to -1e30 was left out of the snapshot, since hubs refused buffers past 1e14. Sparing buffers that limit would have broken a promise: the audit poisons a buffer with 1e30, and no model may get it.
Only the site knows which values it took from the run, so the limit moved there. It sends any other huge float as an infinity, which hubs refuse. The price is that a hub no longer catches a buffer that is corrupted after its snapshot.

A float64 beyond fp32's range could have had a new type of plain bits, but a run's types are fixed. It has only 62 bits that vary, and those fit in the two floats that follow its stand-in. So old runs take such values too.

## True limits

- **A declared mirror's late rank.** The last steps exist only on a device that the library can't read. A callback would run in the library's thread while the loop uses the device, and could read half a step or swapped weights. Waiting longer is the loop's choice, by `Leave`'s argument.
- **A site that is hardly faster ends early.** The run's count exists only once a version is made, and until then a small lead and late news look alike. To wait for each count would put the network in every step.
- **`members` lacks the tokens that were lost with a hub.** If the site ended too, [no machine that knew the count is left](bugs/refused-tokens-vanish.md). Keeping it would make each receipt wait for a disk, and no model depends on it.
- **A false statement.** A loop that reports a decay of 0, or gives `step` a dict of old arrays, makes a sound loop's calls.
