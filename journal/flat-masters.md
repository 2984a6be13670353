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
