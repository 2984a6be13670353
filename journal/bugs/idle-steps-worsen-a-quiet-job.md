# Steps at a rate of zero made a quiet job's export worse

**Found by** a rerun of an earlier independent test of training.

**How it showed.** Four sites fit a curve with very little gradient noise, over links of 0.25 Mbit/s. The rate decays to zero, and they make 900 more steps. The export should get worse by at most a fifth.
In ten runs its loss changed by -28 to 43%, and four times by over 30%.

**Cause.** Sites see a model that lacks what the codecs hold back, and make up for that. When it arrives, their next steps take that back. At the end of a decay those steps are too small, so the
prediction keeps an error, and with idle steps the export runs out into the prediction. With 4 bits or more, idle steps only helped. The adaptive beat made it far worse, since it
stretched versions threefold just then, with the same bits.

**Fix.** While the sites' steps lose over 6% in a stretched period, the leader spends that period on bits, as it does with a fixed beat's spare time. A false alarm costs bytes, and no loss.

Through real hubs, five runs each:

| | The export when the rate reaches zero | After the idle steps |
|---|---|---|
| Before | 1.7e-5 to 2.0e-5 | 1.4e-5 to 2.8e-5 |
| Now | 1.5e-5 to 1.7e-5 | 1.0e-5 to 1.2e-5 |

`curves` in virtual time, in units of 1e-5, as means of three seeds. Each cell has those two losses.

| Decay, and steps a version | Before | No stretch while the steps shrink | Bits, as built |
|---|---|---|---|
| Cosine, 8 | 2.7, 3.4 | 2.5, 2.1 | 2.5, 1.7 |
| Cosine, 32 | 5.8, 8.0 | 3.4, 3.5 | 4.5, 2.4 |
| Linear, 8 | 3.4, 4.7 | 2.9, 3.1 | 3.1, 1.8 |
| Linear, 32 | 16, 35 | 4.9, 7.2 | 5.9, 2.4 |

Language models stay level: `window` ends at 1.921 and `transformer` at 1.825, before and after. The stand-in of 300K values, with 16 sites and 2,400 steps, went from 1.7455 to 1.7463 in one seed.

**Cost.** That run of the stand-in sends 7% more bytes, so the adaptive beat saves less. The extra bytes fall in the last few hundred steps of a decay.

**Tests.** `Beat.SpendsItsStretchOnBitsWhileTheStepsRunOut` and `UpdateRuleTest.StepsAtARateOfZeroLeaveLessLossThanFewBitsHadBeforeThem`.

**What stays.** A run that fixes its `beat` or `wan_bits` below 4 bits a value gets no more bits. Idle steps no longer raise its loss, but only because [every export is now the prediction](drained-export-lacks-last-work.md), and has that error from the start.
`UpdateRuleTest.StepsAtARateOfZeroKeepTheLossAtTheFastestBeat` is back, and passes.
