# Three things can keep a pass from ending (open)

**Found by** an independent test of P9. None of them breaks it: `headwater data` shows the samples as not done.

- **A sample that always gives NaN.** Its update is refused, so it is handed out again, for ever. One in 2,000 held back its whole batch, and the loop never ended.
  Each try costs an update. The sample is in no version, so `headwater data` can't name it. A fix must tell a bad sample from a bad site, for instance by tries at two sites.
- **An empty file at the end of a stream.** A file is done with a step, and no step follows if the site's last rows had just filled a batch. The loop ends, and `remain` raises.
  A fix needs a way to finish a place without work, as a site has for barred samples.
- **A drained hub whose sites still run.** They train the region's whole lease, and that work counts after `resume`, so the hub gives none of it back.
  The other regions wait at the end of the pass. `status` calls their sites hung, since it doesn't know that they wait for data. After `resume` the pass ends.
