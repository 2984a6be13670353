# The end of a run

## The problem

G trails the sites by the momentum's memory, and the codecs hold back about half a delta. So a fine-tuning of 100 steps exported a
model no better than one site's, and the docs advised plain averaging. At the other end, when sites went on at a rate of zero, the momentum
ran out into a place where no site had trained, and the export got 2 to 3 times worse.

## Which model to end on

Final losses in virtual time, from a PyTorch copy of the rule, one seed.

| Job | G | Half way | G + L M, with residuals | Without them | The mean of the regions' models |
|---|---|---|---|---|---|
| Fine-tuning, 50 steps, decaying | 3.051 | 2.992 | 2.948 | 2.942 | 2.961 |
| 100 steps, constant rate | 2.578 | 2.550 | 2.547 | 2.564 | 2.543 |
| 300 steps, constant rate | 2.300 | 2.311 | 2.346 | 2.354 | 2.324 |
| 300 steps, decaying | 2.352 | 2.349 | 2.346 | 2.346 | 2.347 |
| ConvNet, 600 steps, decaying | 0.3646 | 0.3638 | 0.3633 | 0.3632 | 0.3636 |
| Language model, 1,500 steps, decaying | 1.847 | 1.847 | 1.849 | 1.848 | 1.848 |
| The same, constant rate | 1.896 | 1.907 | 1.937 | 1.944 | 1.917 |
| Curves, 24 steps a version | 1.1e-4 | 9.2e-5 | 1.1e-4 | 5.2e-4 | 2.6e-5 |

We had expected the look-ahead always to help. But G is a running mean, and beats its newest term once noise outweighs progress. So the
look-ahead is added up to 200 steps, or 800 with a decayed rate. Otherwise the momentum is kept, so a drain costs a long run nothing.

The regions' own models are best with little noise. They weren't used, because a delta of R - G holds no updates that a checker could
account for. [More bits](ringing.md) closed that gap instead.

On the stand-in after 2,400 steps, even that ordinary step adds 0.001 to 0.003 to the version before it, since it moves G toward the prediction.
With the product's rule, two sites beat one in all 18 runs of `bench/run rule short`: three jobs, 50 to 300 steps, with and without decay.

## Momentum that runs out

Only the gain beyond the lead moves the prediction on its own. That part now fades with the size of the sites' steps over the last 22,
against the last 100. The look-ahead stays, and the memory shortens, so the prediction neither jumps nor drifts, and G converges on it.
Lowering the gain alone would have changed L, and moved the prediction by several versions' work. The fade gains 0.012 by itself on a
decaying run of 1,500 steps. Through real hubs, 900 more steps at rate zero changed the export's loss by -10, -2 and 18%. Before the bits were
made steady, three such runs rose by 4, 34 and 87%.

## The protocol

[Closing deltas have since gone](residuals.md). The closing version stays, and holds no deltas.

| Option | |
|---|---|
| A region marks its last delta | Saves a version, but a site that evaluates before it leaves has no last delta. And regions that leave one by one would each slow a version |
| **The leader asks for closing deltas once all regions are idle** | Chosen. The closing is one version of its own, with no tokens, and any leader can finish it |

A closing delta gets the share of the region's last delta, since it is the rest of that one. Only a process that has had work applied
owes one. If every such hub has crashed, [the leader closes without deltas](bugs/no-closing-version.md).
`leave` doesn't wait for it, but `export` and `drain` do.

## A mistake

The first closing of a 50-step run gave 3.056 where the copy of the rule gave 2.847. Its last version held one step, so its momentum was
near 1, and the same M was suddenly worth a third more. Every version of odd length had always jolted the prediction like that. The
constants now follow a running mean of the versions' lengths.

## Always closing on the prediction

The choice above left [nine tenths of a long run's last steps](bugs/drained-export-lacks-last-work.md) out of its export, though `leave` had confirmed them. Every run now closes on its prediction, and `drain` names the version before.
[A carry](bugs/constants-revalue-work.md) came with it. These are from `bench/run rule`'s jobs, with one seed. "Sites" is the mean loss of two sites' own final models.

| Job | The export before | Now | The version before it | Sites |
|---|---|---|---|---|
| `transformer`, decayed | 1.817 | 1.819 | 1.826 | 1.819 |
| `window`, decayed | 1.911 | 1.914 | 1.921 | 1.914 |
| `four-texts`, decayed | 2.369 | 2.350 | 2.358 | 2.351 |
| `mixture`, decayed | 1.684 | 1.678 | 1.688 | 1.678 |
| `rare-words`, decayed | 0.304 | 0.310 | 0.321 | 0.310 |
| `own-words`, decayed | 0.062 | 0.066 | 0.081 | 0.068 |
| `transformer`, constant rate | 1.816 | 1.853 | 1.820 | 1.888 |
| `window`, constant rate | 1.906 | 1.965 | 1.907 | 2.003 |
| `curves`, constant rate | 4.8e-5 | 2.9e-4 | 5.0e-5 | 5.0e-4 |
| **`fine-tuning`, two sites, 300 steps at a constant rate** | 2.310 | 2.399 | 2.303 | 2.386 |
| **`curves`, constant rate, 24 steps a version** | 9.9e-5 | 7.8e-4 | 1.1e-4 | 5.6e-4 |
| **`curves`, decayed, 200 steps a version** | 4.2e-4 | 5.2e-4 | 6.4e-3 | 6.7e-5 |
| **`bowl`, decayed, 200 steps a version** | 0.086 | 0.24 | 1.23 | 0.0022 |
| **`curves`, decayed, 24 steps a version, 3 times the rate** | 2.0e-5 | 2.7e-5 | 2.3e-5 | 1.7e-5 |
| `window`, decayed over 10,000 steps | 1.663 | 1.665 | 1.666 | 1.665 |

The stand-in had 300K values, 16 sites and 1,200 steps, on two seeds. At a constant rate its last running mean went from 1.855 and 1.848 to 1.859 and 1.854, and its export from 1.852 and 1.845 to 1.888 and 1.884.
With a decay, the export went from 1.857 and 1.852 to 1.875 and 1.863. Our guess is that a growing momentum used to inflate M, which helped a model so far from converged.
Most other decayed jobs lose 0.1% to 0.5% too, and those with little noise or rare words a few percent. Their sites' own models lose as much.

In the bold rows the export is clearly worse than both the old one and the sites' models. Those of 200 steps a version are [the open bug of long versions](bugs/long-versions-end-worse.md).

| Also tried | Result |
|---|---|
| Weigh the closing's rests by the lead, as the noise that they cancel was | No better in `curves`, and 12% to 22% better in the worst bowls |
| Keep M through a closing, and let the next version's carry go back to the running mean | With a drain every 304 steps, `transformer` ends at 1.819 in place of 1.822, and `window` at 1.773 in place of 1.766. Undrained, they end at 1.819 and 1.764. Later versions would also hold less of the confirmed work than the closing did |

So a drain costs about 0.0005, and M is simply cleared.

## Closing short of the prediction

The prediction has the last steps `lead` times, noise and all. We tried three other ends on the same runs, in virtual time with one seed.

- **Sites' mean** is the mean of the regions' models when their sites leave.
- **Gaps** is that mean at the closing, which rests could carry as each region's gap to the prediction.
- **Once** has the least carry that leaves every step in G at least once.

| Job | 0.3.0 | Sites | Prediction | Sites' mean | Gaps | Once | Chosen |
|---|---|---|---|---|---|---|---|
| `fine-tuning`, two sites, 300 steps, constant rate | 2.317 | 2.388 | 2.399 | 2.351 | 2.369 | 2.353 | 2.360 |
| `window`, constant rate | 1.905 | 2.002 | 1.968 | 1.959 | 1.970 | 1.934 | 1.936 |
| `curves`, constant rate | 4.3e-5 | 5.4e-4 | 3.7e-4 | 1.4e-4 | 2.0e-4 | 2.2e-4 | 2.3e-4 |
| The same, 24 steps a version | 7.9e-5 | 4.39e-4 | 7.2e-4 | 9.5e-5 | | 4.2e-4 | 4.36e-4 |
| `curves`, decayed, 200 steps a version | 4.3e-4 | 6.5e-5 | 3.5e-4 | 6.5e-5 | | 2.1e-4 | 1.6e-4 |
| `bowl`, decayed, 200 steps a version | 0.086 | 0.0022 | 0.24 | 0.0022 | 0.25 | 0.065 | 0.069 |
| **`curves`, decayed, 24 steps a version, 3 times the rate** | 2.0e-5 | 1.8e-5 | 2.9e-5 | 1.8e-5 | 2.4e-5 | 2.3e-5 | 2.7e-5 |
| `transformer`, decayed | 1.822 | 1.815 | 1.815 | 1.815 | 1.815 | 1.816 | 1.815 |
| `transformer`, two sites, 50 steps, decayed | 2.849 | 2.922 | 2.857 | 2.908 | 2.879 | 2.907 | 2.889 |
| `own-words`, decayed | 0.0624 | 0.0688 | 0.0662 | 0.0686 | 0.0671 | 0.0700 | 0.0670 |
| **The same at 3 times the rate** | 4.00e-4 | 4.20e-4 | 4.17e-4 | 4.19e-4 | 4.18e-4 | 4.33e-4 | 4.23e-4 |
| `rare-words`, decayed | 0.3033 | 0.3097 | 0.3089 | 0.3096 | 0.3092 | 0.3118 | 0.3095 |

The sites' mean is never worse than the sites, but it holds only 0.85 of some confirmed steps. The gaps hold 0.91 of some steps of one region, and gain nothing in the bowl, since the last versions have pulled the regions away by then.
Both would also put values into a version that no ledger accounts for.

"Once" needs only another carry. It loses where the last work was progress, or where sites have come to rest on the prediction. So the chosen closing keeps a part of the lead:
the cosine between deltas and M, or the share that the deltas have shrunk by, whichever is more. Of about 50 trials, only the two bold ones end worse than both 0.3.0 and their sites.
Runs of 50 steps lose up to 1.1% against the prediction.

The leader finds the least carry from the ledger's rules, since a version of one region has no lead to give back. A last straggler's version would undo the whole gain, so it keeps the constants before it, once no site trains.

A drain in mid-run now drops more of M, and costs about twice as much. These runs have 800 steps.

| Job | No drain | Five drains, closing on the prediction | Five drains, now |
|---|---|---|---|
| `window`, decayed | 1.908 | 1.914 | 1.921 |
| `transformer`, decayed | 1.815 | 1.818 | 1.823 |
| `window`, constant rate | 1.936 | 1.963 | 1.937 |

At a constant rate, `transformer` went from 1.855 to 1.831. The stand-in, with 300K values, 16 sites and 1,200 steps, went from 1.899 to 1.860, and with a decay from 1.846 to 1.826.
