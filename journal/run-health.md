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

It is judged by the region in the middle of the tokens, so a broken minority pages nobody. At first it was the middle of the regions,
which [missed a ruin](bugs/ruined-version-is-called-good.md).

- The usual loss follows a fall within 50 steps, and a rise within 1,000. With one memory for both, it would either lag far
  above a young run's loss, or take a slow spike for the new normal.
- The threshold is 15%, or 8 times the usual rise between versions if that is more. Falls don't count as jitter, since a young
  run's steep fall would hide a spike. With 10% noise in each version's loss, 5,000 versions gave no false alarm, and a
  doubling was found within three.
- A loss is measured on weights that are some versions old. So the last good version is the oldest base of the last sound
  version's deltas, and not that version itself. Versions inside an earlier spike are never named.
- After a restore the usual loss is the one from when that version was kept. Keeping the newer one would take a restore to an
  early version for a spike. Starting afresh would miss sites that are still broken.

## Evidence for a good version

Sites' losses are poor witnesses of a version. While one region with 90% of the tokens took the versions to a loss of 80, the other two
reported 2.7, against 2.3 before. They keep most of their own steps, and spend them on undoing each version. Only the region that did the harm
reported anything like the truth. So no median of the regions can clear a version, and the burden was turned round: a version is not good unless
nine tenths of the tokens look sound.

- Each region has a `LossWatch` of its own, the same as the run's. Comparing regions with each other alone needs a bar of 2.5 times, since
  their data may differ. A region's own past catches a rise of 15%. The comparison is still needed for a region that was broken from the start.
- A region's loss leaves out its outliers, even one with nearly all of its tokens. So the ledger now has each outlier's share.
- The usual loss follows a slow rise, so a version could be ruined slowly and then be named. Evidence is therefore also held against the lowest loss so far.
- Versions stay in doubt for 16 more after the losses look sound again. That number is judgement. Naming too old a version costs little.
- Nine tenths lets one broken site of 96 pass, which can't ruin a run under the size limit. One of 9 doesn't pass.

Showing the plain mean by tokens was turned down: one site's loss of 10,000 would hide the curve. The figure is labelled instead.
Only an evaluator can give a version's real loss. [Its figures](evaluation.md) are stronger evidence.

One of nine sites flips its gradients from step 100 of 400. One run each:

| That site claims | The exports' loss | In doubt from | Version named as good, and its loss |
|---|---|---|---|
| 128 times its tokens, in 0.2.0 | up to 81 | Spikes came and went | 32, with 37.5 |
| 128 times, from its first step | up to 103 | The first look, at step 124, and to the end | 12, with 2.67 |
| 4 times, from its first step | 1.91 at the end | Step 143, and to the end | 12, with 2.37 |

The last row is the price: that run was only slowed, and still got a warning and an old version. It was not paged.

## Sound runs that were called ruined

**A planned change of the mixture** took the sites' loss from 2.0 to 2.6, while the evaluated loss kept falling. `status` advised a restore for the next 10,000 steps.
The sites' loss can't tell this from ruin. The ledger knows each set's samples, so it could see that the mixture changed. That was turned down, since a bad new data set is just when the alarm is wanted, and a loop with its own data shows nothing.
So one of two statements ends the doubt. An evaluator finds a version from within the rise as good as the last good one, or the operator runs `accept-loss`. The watches then take the present level as usual. At first they began again, and a tester's ruin in the next three versions was learnt as usual too. A doubt remains between the rise and the next evaluation.

**A loss near or under zero,** such as a policy gradient's, was in doubt in most looks, for three reasons:

- Regions were compared by the ratio of their losses, which means nothing near zero. The difference must now also pass the run's own noise.
- That noise was measured between two smoothed losses. With versions of one step, those move a third as much as the loss strays. The floor of 15% had hidden this for losses well above zero.
- A mean of the rises is too small for a loss with long tails. A loss that has been negative is judged by its largest recent change, either way. For other losses that would hide a spike behind a young run's fall.

With noise of 0.1 around 0, 0.1, -0.1 and -3, and versions of 1 to 40 steps, none of 8,000 looks was in doubt, and a rise of 5 was named each time.
Around 0.3 the loss is seldom negative, and its noise is a third of its size. There 15 of 2,000 looks were in doubt, all before version 100, and the doubts passed by themselves. The test leaves that level out.
The first form learnt the largest change from every loss. With versions of one step it learnt the ruin's first step too, and then missed the ruin.

A floor of 2% of all that the loss has fallen was turned down. A regression that falls from 10,000 to 1 could then rise to 150 unnamed.

## A broken run, restored

`bench/client/restoring.py`: the example's GPT on 2 regions of 2 sites, with the default settings. From step 400 every site had a
rate of 0.3, where the peak is 0.004, for 60 s. The loop cleared its optimizer at the restore, and took its schedule back by `undone_steps`.

The alert's metric appeared after 1.2 s and named version 192. The break began at version 202. After the minute the export's
loss was 3.18. Every site had the restored weights about a second after the command began.

| Steps that the model holds | Restored | Unbroken | Unbroken, again | Above the better |
|---|---|---|---|---|
| 600 | 1.7113 | 1.7018 | 1.7053 | 0.56% |
| 900 | 1.5776 | 1.5675 | 1.5729 | 0.64% |
| 1,200 | 1.5176 | 1.5074 | 1.5131 | 0.68% |

The two unbroken runs had the same seed, and differ by up to 0.4% through their timing alone.
