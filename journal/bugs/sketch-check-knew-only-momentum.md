# The simulator failed a sound sketch

**Found by** new seeds: `--kind stripes --spares --seeds 810052`, at 3180de6e. It said that a sketch was further from its version than S + 1 versions move.

**Cause.** The fault was the check's. It took a version's move from the momentum, which was zero after two versions without any. So it allowed no error, where the error was 0.61 and one version had moved 1.87.

**Fix.** The check [takes such a version's own move](../changed-checks.md#a-sketch-of-versions-without-momentum), as hubs do.

**Test.** That seed failed before, and passes now. It is not among those of `make test`.
