# What the arithmetic of format 3 did to training

Format 3 changed [the closing version](bugs/closing-delta-counts-twice.md), [the rounding of G](bugs/small-updates-vanish.md), [buffers](bugs/buffers-add-up.md) and
[weight decay](bugs/decay-is-amplified.md).
