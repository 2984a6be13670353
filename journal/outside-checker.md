# Checking the promises from outside

## The problem

A hub that applies a delta twice writes the same ledger as one that applies it once. So a check on the ledger
alone takes the hubs at their word, and the promises need evidence that the hubs don't author.

## Exactly-once, from the model's bytes

Each synthetic step adds 1 to a cell of its own. The update rule is linear, so the ledger's shares and outer
constants, with each receipt's share, give the value that the cell must have in any version.

| Option | Outcome |
|---|---|
| Only test whether a cell moved | Not built: it can't see a delta that counts twice in one version |
| A few whole codec blocks for each site, used in turn | Not built: updates overlap in them, so a mismatch names no step |
| Invert the optimizer between snapshots | Not built: it needs every version, and readers miss some during faults |
| **A cell for each step, computed forward to one snapshot** | Chosen. One snapshot checks the whole run |

Lossless runs are held to 0.1% for each step. Lossy runs are held to 30% of a delta's expected sum, plus 10% of
its blocks' largest values. On three chaos runs at 4 bits, the worst sound delta used 70% of that slack, and 840
of 931 applied deltas (90%) were large enough that dropping or doubling them would show. The rest are small
beside others in their block. On 12 runs with the entropy codec, those figures were 4% and 3,476 of 3,699 (94%):
marks are sparse, so that codec keeps them almost exactly.

What was guessed wrong:
- Rows of marks were not aligned to the codec's blocks, so the last block shared its scale with the noise tensor
  and showed marks of 0.002 that no step had made.
- Work without a receipt was first allowed the largest factor of the whole run. That hid a doubled delta near the
  end of a run. It now gets the largest among its region's later deltas.
- A refused delta leaves its rounding error behind, so its blocks aren't exactly zero under a lossy codec.

### The check was blind to the newest deltas

On one machine, the tests that double and drop a delta under a lossy codec both failed: the check passed the
falsified record. The tests took one delta, ten from the end. The slack had a term of 10% of the largest value in the
cell's block, in the final model. Momentum pays a delta out over dozens of versions, so the newest are up to 40
times smaller than their neighbours of a few seconds earlier, and that term swallowed them. It also swallowed deltas with
a small share, and neighbours of work without a receipt, which counts at its upper bound. Falsifying every
delta showed 2 to 7% of them blind in most runs, and the paragraph above had accepted that.

The term was the 4-bit block codec's error, applied to all codecs. The 8-bit and entropy codecs keep a zero at zero, so a cell
gets no error from marks that were sent before it. The slack now follows the codec, which the ledger's `step_bytes` reveals.

| Codec | Runs | Deltas | Blind before | Blind now | Most of the slack that sound work used |
|---|---|---|---|---|---|
| Lossless | 7 | 2,421 | not counted | 0 | under 1% |
| 8 bits | 3 | 1,980 | 85 | 0 | 4% |
| Entropy, 1.2 bits | 4 | 1,667 | 91 of the first 1,548 | 0 | 51% |
| A mix, chosen by the hubs | 2 | 475 | 3 of the first 183 | 15 | 39% |
| 4 bits | 1 | 618 | not counted | 42 | 35% |
| 2 bits | 1 | 619 | not counted | 593 | 64% |

These are with 25% of a cell's own value as slack; it stayed at 30%. At 4 bits the new bound is wider than the old, which a
sound run had used up to 70%. Error feedback would allow a tighter one, but a residual is lost or delayed when a hub restarts or a shard
changes its owner, and the record doesn't show when. So the check now tries each delta dropped and doubled, and reports those that would pass.
At 0.25 bits a shard of 1,024 values has 32 bytes, and a sound delta's marks were 30% short, so runs below one bit get 60%.

The 4-bit codec has since gained a level for zero, and a run of 211 deltas at 4 bits then had no blind one.

## Exactly-once in matrices

Whitening is not linear, and it skips vectors. So the marks no longer cover the path that most values take.

| Option | Outcome |
|---|---|
| One mark for each step in a matrix | Not built: such a round has a low rank, so whitening would enlarge the codec's rounding a hundredfold (calculated) |
| Record whole updates, and replay the codecs too | Not built: it needs the hubs' residuals, and would be a second hub |
| **A dense pattern for each step, from a recorded seed** | Chosen. NumPy replays each round, and the snapshot's difference from the replay is projected on each delta |

Patterns are nearly orthogonal, so the codecs' noise averages out over 16,384 values, and the check measures that noise itself. These are
runs of 20 s with a pause, a partition and a kill. Every delta was dropped and doubled in turn.

| Codec | Snapshot's distance from the replay | Deltas | Not judged | Of those, next to a lost receipt |
|---|---|---|---|---|
| Lossless | 0.2% | 164 | 1 | 1 |
| 8 bits | 1.0% | 227 | 5 | 5 |
| 4 bits | 11% | 238 | 11 | 6 |
| Entropy, 1.2 bits | 22% | 237 | 39 | 6 |

Eight chaos seeds gave no false alarm. Their three runs at 1.2 bits have more deltas or a smaller matrix, and left 49 to 88% unjudged, all of which
the marks judged.

Two faulty builds test the whole path under the default codec. In the one that applies some deltas twice, the replay found one 1.264 times where
the ledger gives 0.651. In the one that drops some, it found 0.038. The sound build passed both scenarios.

What was guessed wrong:
- Patterns of plain signs left the lossless replay 9% off. Two steps cancel in half of the values, and the hub gives no step to a value that
  no site moved, which then depends on the site's rounding. Values now have 16 random bits.
- A round was first taken from the next model that a site got. Around a hub's restart that lumped rounds together, so receipts now name their round.
- An update lost in a hub's restart leaves the LAN codec's rounding at its site, so even refused work may show a mark of -0.004.

The replay's constants are a copy, so a change of the rule must change both. That is the price of a checker that shares no code with the hubs.

## What it found

| Finding | Evidence |
|---|---|
| A rebase refused a delta in the ledger, yet kept part of its bytes in the next one | Lossless: the marks of a refused delta added up to 3.35, not 0. A rebase now keeps nothing |
| A wiped hub restarted its fetch at each new checkpoint | 29 s for 0.2 MB |
| A restarted hub got almost none of a busy link | 8 versions behind, and not back after 23 s |
| Regions on thin links followed every version, but all their deltas came too late | 2 Mbit/s beside 4 to 20, S = 2: no work applied for 47 s |

## Can it fail?

Falsified records test each check in CI. Nine faulty builds (`tests/mutants/run`) test the whole path, and each was
caught under the promise that it breaks. One control run on the sound build failed, through a fault of the lab: it
checked a snapshot whose ledger entry no reader had fetched before the hubs were killed. It now takes the newest
snapshot that the recorded ledger explains.

## Time limits

P6 and P7 promise progress but name no time. A fixed limit would be too loose for small scenarios and wrong for
thin links, so it is derived from the scenario's links, steps and beat. The first rule for an overdue verdict
counted deltas ("at most two are open"), and was wrong as soon as a hub overlapped two versions; it is a time now.

Overload gives false alarms. With 14 clusters at once on a machine at load 200, the lab's own loop stalled for up
to 25 s, and hubs lost each other with no fault applied. The checker still reports what it sees, and adds that
the lab stalled. The one excuse is for a removed site whose own steps show that it had no CPU.
