# Steps at a rate of zero can make a quiet job's export worse (open)

**Found by** a rerun of an earlier independent test of training.

**How it shows.** Four sites fit a curve with very little gradient noise, over links of 0.25 Mbit/s. The rate decays to zero, and they make 900 more steps. The export should get worse by at most a fifth.
In five runs on a busy machine its loss changed by -13, -4, 16, 32 and 38%, around 2e-5. In three runs of 98bbdac it changed by -10, 81 and 96%.

**Cause.** Not traced. [The momentum fades](../closing-version.md#momentum-that-runs-out) as the steps shrink, which took away most of this. The export ends about as good as a site's own model was, which may be worse than the running mean before it.

No fix was tried, and no test shows it.
