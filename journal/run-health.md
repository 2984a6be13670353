# The run's health

No command or metric showed a loss, so an owner could not see a spike, nor know which version to go back to.

## Where the figures live

They could have travelled in the survey that `status` makes, at no cost while nobody looks. But then no hub would know the
run's loss when Prometheus asks, a restart would forget what is usual, and the ledger would have no curve. So each delta's
tally has its region's loss and size, 10 bytes, and the names of at most two outliers. Every hub reads the same spike from its ledger.
Each site's own figures stay at its hub, and its batches' hashes travel only in the survey.

## A mean that one site can't swamp

A median ignores the tokens, and a trimmed mean drops sound sites. So the mean is by tokens, without losses that are over 1.5
times the median and 6 median deviations above it. Of two members neither is the usual one, and members with different
data can differ twofold, so the higher counts up to 3.5 times the lower. These constants are judgement, and were not tuned.

## A spike

It is judged by the lower median of the regions' losses, so one broken region raises no alarm.

- The usual loss follows a fall within 50 steps, and a rise within 1,000. With one memory for both, it would either lag far
  above a young run's loss, or take a slow spike for the new normal.
- The threshold is 15%, or 8 times the usual rise between versions if that is more. Falls don't count as jitter, since a young
  run's steep fall would hide a spike. With 10% noise in each version's loss, 5,000 versions gave no false alarm, and a
  doubling was found within three.
- A loss is measured on weights that are some versions old. So the last good version is the oldest base of the last sound
  version's deltas, and not that version itself. Versions inside an earlier spike are never named.
- After a restore the usual loss is the one from when that version was kept. Keeping the newer one would take a restore to an
  early version for a spike. Starting afresh would miss sites that are still broken.

## A broken run, restored

`bench/client/recovery.py`: the example's GPT on 2 regions of 2 sites, with the default settings. From step 400 every site had a
rate of 0.3, where the peak is 0.004, for 60 s. The loop cleared its optimizer at the restore, and took its schedule back by `undone_steps`.

The alert's metric appeared after 1.2 s and named version 192. The break began at version 202. After the minute the export's
loss was 3.18. Every site had the restored weights about a second after the command began.

| Steps that the model holds | Restored | Unbroken | Unbroken, again | Above the better |
|---|---|---|---|---|
| 600 | 1.7113 | 1.7018 | 1.7053 | 0.56% |
| 900 | 1.5776 | 1.5675 | 1.5729 | 0.64% |
| 1,200 | 1.5176 | 1.5074 | 1.5131 | 0.68% |

The two unbroken runs had the same seed, and differ by up to 0.4% through their timing alone.
