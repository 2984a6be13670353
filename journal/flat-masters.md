# Masters that are flat ranges

## The problem

ZeRO and Megatron's distributed optimizer put all parameters in one flat buffer, and cut it at any offset. A rank has the fp32 master for only a range of a parameter.
Release 0.2 wanted a master of the parameter's size, so the most common layouts at 13B couldn't join.

## Options

| Option | Why not, or why |
|---|---|
| Share the bf16 weights, and add each merge to the masters | Small steps are lost to rounding before they are sent, and two copies must be kept in line |
| Gather whole masters for each round | An fp32 all-gather of the model in every round |
| Let a rank exchange just its range (chosen) | The library already took "`count` values of a piece, from `first` on", which DDP's ranks use to share the work. The merge lands in the master inside the optimizer's step, so the stack's own all-gather spreads it |

Nothing in the hub, the protocol or the C++ client changed.

A range's start is declared, and not inferred from the ranks' order. That guess is right for plain ZeRO, but wrong for a norm under tensor parallelism, where neighbouring ranks have the same range.

A rank's values of one of the run's tensors are a range of the rank's parameter, cut with the [part](saved-names.md) that the tensor is. Padding is the values that are in no part.
`selections.py` keeps the result as a few strided views, so it needs no tensor of indexes.

## What each stack needed

| Stack | What was in the way | What we did |
|---|---|---|
| All three | The optimizer holds one flat tensor for many parameters | A master names the tensor that it is a view of. Decay is that tensor's, for all of them |
| DeepSpeed | It calls `step()` once for each group, or each part of a group, and rounds each into the model before the next | Only the step on its last flat tensor ends the site's step. The merge then rounds the earlier groups again, still before the one all-gather |
| ZeRO stage 3, FSDP1 | Parameters are empty, or are swapped in every pass | A master may bring the parameter's shape. FSDP1's stand in a module of ours |
| DeepSpeed's pipeline | The two stages cut their copies of a tied embedding in different ranges. Megatron avoids that with a bucket of its own | The first stage exchanges the tensor, and each overlap is broadcast to a pair of ranks |
| Megatron | Plain tensors, layers numbered from 0 in each stage, and gated halves interleaved by rank | Its `sharded_state_dict` describes all of that, so the adapter has no table of splits |

A stand-in optimizer that wraps DeepSpeed's whole step was the first idea. Its merge would come after the all-gather, and so need a second one in every round.
DeepSpeed first had a `join` of its own, like Megatron. Moving it into `headwater.join` also let the Hugging Face Trainer use ZeRO.

At joining, no step follows the write, so `join` broadcasts each range once. The first version skipped a master that is its whole fp32 parameter's own memory.
One replica then kept its old norms, which showed as 1.3% in the logits. Later steps would have hidden it.

Padding isn't shared, so a reset after a NaN first left it alone. Megatron's softmax includes the padded words, so every later step was NaN too. A reset now sets padding to zero.

## Megatron's names

Megatron's q, k and v are rows of one matrix, group by group, and its RoPE pairs the same halves as that of transformers. So a Llama's tensors are [parts](saved-names.md) in their own order,
and the run can simply have the names of transformers. No converter is needed either way. torchtitan's RoPE pairs neighbours, which is another order, so its example has one.
The names are used only if every setting that we know to change the function has the usual value. Otherwise a site with zero-centered norms could load a published Llama and train on nonsense.

## How it is checked

`tests/python/pytorch/trials.py` trains each job for 8 steps, once alone and once as a run's only site, with lossless codes and plain averaging. transformers then loads the export.
A site with another split joins, and a plain site moves every value. The figure is the error of the logits, as a share of their size, on the worst rank.

| Types | Cases | Export against the job alone | After joining or merging |
|---|---|---|---|
| fp32 | 6 of Megatron, 5 of DeepSpeed, 2 of FSDP1, 2 across stacks | At most 8e-7 | At most 9e-7 |
| bf16 | 2 of Megatron, 3 of DeepSpeed | 0.008 to 0.010, the passes' own rounding | 0.008 to 0.019 |

Four of the cases also run the CUDA path's operations on host memory. Under the default rule, two Megatron sites with different splits reached a held-out loss of 2.10 in 300 steps, and one site 2.15 (one run each).

Two traps cost time. With first weights of 0.02, a RoPE table of garbage changed the logits by only 2.5%, so the trials use 0.1.
With a weight decay of 0.1, site and export differed by 4e-4, since a site gets its decay from the hub a few steps late. That flipped a mixture's routing, so the trials use a tiny decay.

Nothing here has run on a GPU, or with Transformer Engine's layers and optimizer.
