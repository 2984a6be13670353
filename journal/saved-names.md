# The names in an export

## The problem

Release 0.2 took names and shapes from the module tree. torchtitan 0.3 trains one matrix `wqkv`, and a `state_dict` hook saves it as `wq`, `wk` and `wv`,
head by head. So the export of our own example had a tensor that torchtitan's converter didn't know. The converter skipped it in silence, and gave
15 tensors of 21. A file of the model's own `state_dict` couldn't start a run either.
The same gap kept the published files of mixtures out: transformers 5 stacks the experts in memory, and saves them one by one.

## Options

| Option | For | Against |
|---|---|---|
| Compare with `state_dict()`, and refuse | Ten lines | Refuses torchtitan's default |
| Keep the modules' tensors in the run, and store a recipe with each for `export` and `--from` | Old runs need nothing | A new stored format, a second implementation of slicing in C++, and sites that fuse differently still can't meet |
| Make the saved tensors the run's tensors (chosen) | Hubs, `export` and `--from` don't change, and nothing new is stored. A Megatron site can have Hugging Face's names | A fused parameter is copied after each step, where a CPU site had lent it |

The rule now whitens q, k and v apart. Muon recipes do the same, but the effect on the loss was not measured.

## Finding the parts

| Option | Result |
|---|---|
| Call the real `state_dict()` and compare memory | torchtitan's hook gathers each matrix from all ranks, and returns copies, so there is nothing to compare |
| Call it on tensors that hold their own indexes | Right, but needs 8 bytes for each value of the whole model on every rank |
| Call it on stand-ins that note the operations (chosen) | No values at all. Each distinct chain of operations is then run once for each dimension, on an expanded column of indexes. Layers that are alike share the result |

A part must keep the order of its values. That is what lets a [flat range](flat-masters.md) of a parameter be a flat range of each part.
A transposition breaks it, so `join` refuses one and says what to pass.

## Runs that have other names

A site can't ask which names a run has before it joins: a run that starts from a plain file has none until its first site comes. So the site tries
the `state_dict`'s names, then those of `save_pretrained`, then the modules'. A refusal costs one more copy of the rank's share, at joining only.
An export of a 0.2 run keeps `wqkv`, since no stored byte says how to cut it.

## Published models

The same stand-ins go through the function with which `save_pretrained` reverts its conversions. In transformers 5.17 we could build 169 default configurations of causal and multimodal models, with at most 8 experts.
122 are published as their `state_dict` is, and 46 in a form that `join` follows. Only `hrm_text` is not, since it joins several parameters in one tensor. The slowest trace took 11 s, and most under 1 s.

A model acting as a user found that frozen experts were still missing from the export. The trained tensors fitted the file under the first names, and no hub refuses a file that lacks a frozen tensor.
So if the two forms differ only in frozen tensors, the published one is tried first. transformers reverts only the conversions that it used in loading, so that is the form of the site's own files.

## Tied stages

Two stages' copies of a tied embedding were coded as two tensors, and drifted 0.4% of their way apart in 400 steps. `Place(name=...)` already declared the tie, but nothing asked for it.
Tying equal tensors by themselves was turned down: a model's layout must not depend on its values, and two stages with one seed have equal first layers.
Comparing after the first step is certain, but by then version 0 has both tensors. So `join` refuses equal matrices in different kinds of module, before it dials.
Copies in modules of one kind are [refused once they have moved alike](bugs/tied-stages-drift.md).
