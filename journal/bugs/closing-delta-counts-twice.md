# A run that went on applied its closing version again

**Found by** an independent test of the model in the hubs. Three regions on 1 Mbit/s closed a job of 40 steps. A site then made steps that
changed nothing, and the model moved by 0.28 of all that the job had done.

**Cause.** A short run closes with rate 1 and momentum 0. `M = mu M + u` then left `u` in M, though G had taken all of it, and later versions
paid it out again. Checkpoints and pins of a closing version kept that momentum too.

**Fix.** A step with no momentum leaves M at zero. That changes replay, so the rule now names its arithmetic, and the stored format is 3.
This alone left a move of 0.051: the rounding of the closing deltas at 3.5 bits, which was in no export. They now have 8 bits.

**Test.** `OuterStep.AClosingStepIsNotPaidOutAgainWhenTheRunGoesOn`. `tests/cli/test_stored_runs.py` replays a closing version of format 2.

**Cost.** A closing version is 2.3 times as large: on a link that allows 1.2 bits, it takes about 7 periods, where it took 3.
