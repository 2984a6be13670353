# With bf16 parameters, weight decay made the weights grow

**Found by** an independent test of the PyTorch client. With AdamW in bf16, exported matrices were 1.06 to 1.13 times as large with decay as without. Alone they are the same.

**Cause.** `p.mul_(1 - lr * wd)` changes nothing in bf16, but the site reported that decay. The hub added it back to the update, amplified that, and took it off only once.

**Fix.** The library takes a reported share only if it changes every value of the tensor's type: from 2^-8 in bf16, and 2^-11 in fp16. What survives of a smaller one counts as work. That
holds for every client and optimizer.

A fused optimizer rounds once, so its decay does survive on average, but only in values that the step moves. To take its report would make all the others grow without bound.

**Tests.** `test_decay_that_bf16_rounds_away_leaves_the_weights_as_they_are` and `Weights.DecayThatANarrowTypeRoundsAwayIsNotGivenBack`.

**Cost.** What survives of a fused bf16 optimizer's decay gets the same gain as its gradient. The PyTorch wrapper therefore [stops such a job](some-decay-still-acts-wrongly.md).
