# The parts of a hub's head, and one home for each decision

**The problem.** A design review of 2d58fcf counted about 34 members in `Contributor`, about 39 in `Head`, and 27 methods in `RegionalTier`.
Age was judged in eight files, and an outage was detected in three. Several changes had to touch these classes at once.

## The splits

| Class | Its job | Its own state |
|---|---|---|
| `Adopter` | Which version the region trains from, and whether the open delta survives a move | The adopted version, and why the model must be given up |
| `Sealer` | When to seal, and with how many bits | The last seal's aim and duration |
| `Outbox` | Closed deltas until their verdicts, and which version settles each | Their headers |
| `Contributor` | Holding the rounds, one task at a time for the stripes, and the report | The task and the hold |
| `Serving` | What the hub may show | What was shown, and what must be reached first |
| `Leading` | Running a `Coordinator`, and recording digests | The coordinator, and the digests that a majority reported |

The review asked only for `Sealer` and `Adopter`. But both need the list of unjudged deltas, and giving it to either made each depend on the other.
So that list became `Outbox`. The few facts that both read, such as the agenda, are in one `Situation`, which only `Contributor` writes.

`RegionalTier` now has 11 methods. Its setters became one `RunView`, and its getters one `RegionView`. A view is taken under one lock, which ended
a rule that callers had to remember: ask `at_rest` before `OpenBase`. A grant, a verdict and a vouching stay calls, since each happens once and in order.
The books and the constants are large, so `RunView` shares them by pointer, and comparing two views is cheap.

**How we knew that nothing changed.** The simulator's `--trace` prints every message. After each split, the traces of 170 seeds had the same hashes as
the release's, over hubs, stripes, sites, spares, damaged disks and uneven regions. That takes 16 s, and says far more than that the seeds pass.

## Age and outages

| Decision | Its home |
|---|---|
| The formulas for age, discount and refusal | `work/lateness.h` |
| A delta's discount, and whether it ends or has missed an outage | `Appraiser`, in `global/leader/appraisal.h` |
| Whether a region's work is long | `LongWork`, which reports the length to the leader |
| An update's discount inside its region | `OpenDelta::Age` |
| Whether the open delta is still worth sealing | `Adopter::TooOldNow` |

Before, `Coordinator`, `Sharer` and `LongWork` each combined the rules in their own way. `Sharer` didn't ask whether the run had gone on, and `Coordinator` asked
by the ledger's last outage while judging by an open cut's. "Too old now" had three forms, with three ideas of the next version. Merging them changed
8 of the 170 traces, and all seeds still passed. A fourth formula, in `config.h`, was used only by the predictor, though the mutant
`skip-the-staleness-check` still aimed at it. That mutant now changes the leader's age.

**What stays in two places, and why.** A region's head still asks the `Appraiser` by itself. Its stripes must know whether to keep an outage's work in the
regional model, and how many bits to give it, before the leader has heard of that work. The answer is only a forecast, and it is made by the leader's own code.

`OpenDelta` still handles sites that come back to their hub. That is another outage than the leader's: the hub was down, and versions may have gone on.
Only the region sees those updates apart, so the leader can't decide it.

## Words

In these classes a *step* is one of a site's optimizer, and an *outer step* is what a version adds up from its deltas. A *share* is what work is multiplied by,
and any other part of a whole is a *fraction*. A *cut* is the leader's choice of deltas for a version. Messages and the other folders keep their names,
so a version's payload is still a `step` there.
