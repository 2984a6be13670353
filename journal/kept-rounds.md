# Kept rounds: a lost machine moves one stripe

## The problem

Sites get each round as a difference from P, the last regional model, so both sides need the same bits. Every [shift](shifts.md) dropped P on all stripes.
One site then sent all of it back, which weighs 6.4 updates, and every site at another round fetched all of it. [Both runs of 13B values](thirteen-billion.md) broke P6 that way.

The goals were these. Only the lost stripe's bytes move. A second fault doesn't start the gift again. A gift that moves is never given up. A wrong base never stays silent.

The hard part is that nobody is at the same round. A fault during a fold leaves the survivors a round ahead of all sites. A fault during a download leaves some ranks a round behind the others.
And a difference can't be taken back bit for bit.

## The options

Only the last was built. The others were judged by reading.

| Option | For | Against |
|---|---|---|
| No gift: the new machine starts from the hub's version, and sends that to all sites | The least protocol | Rounds wait for the stripe's load or loan, which took 43 s at 13B. All sites fetch the stripe |
| Survivors keep P, and use it only if the donor has that very round | No new transfer | The gift is whole after many faults |
| Survivors keep a trailing P and their differences, and replay them to the donor's round | The model is exactly the donor's | 4 more bytes a value, and a pass in each round. Sites at other rounds still fetch everything |
| **Survivors keep their newest P and their last differences, and bring the sites forward** | No more memory, and no work in a round. It serves every site, and not only the donor | The lost stripe may be a few rounds behind the others, until the hub adopts a version |

That mixture isn't new: the ranks of one donor could always be a round apart. It has the donor's label, which is no newer than any survivor's part. All work of those rounds that no version holds is refused anyway.

## The design

- **A trail.** Each stripe knows the names of the last seven models that its P has been, with the six differences that it kept anyway. The machine owns P and the trail, so they outlast shifts, heads and a planned stop of another machine.
- **Each stripe asks for itself.** The head still chooses the donor. A stripe whose trail has all the donor's ranks needs nothing. Any other asks on its own connection, and says how many runs it has already.
- **A gift is kept by what it is.** Its chunks are filed under the model's name and the rank's share. So the same rank goes on with it after a second fault, and so does another site's rank with the same values.
- **A patch stands for a whole model.** Every returning rank is sent the whole model, in portions, as a new one is. But a stripe that knows the rank's model sends the differences from it, and then only the digest of each chunk.
  The rank builds the model beside its P, and takes it only if all digests match. Otherwise both sides log that, and the rank fetches that stripe.
- **The wait follows the gift.** Stripes report while bytes arrive. The hub moves onto its own version only after 10 s without any. It applies versions meanwhile, which it used to put off.

This removed the older shortcut, by which a rank with the donor's label was told, unchecked, that it had the model.
Labels now also count the rounds of earlier shifts. Round numbers start again in each, so a site that had missed a shift could pass for the newest.

## What we got wrong on the way

- **Patches for each portion,** from the rank's old model to that portion's round, would have needed no state. But each difference then crosses twice, and by calculation a site on a full link falls off the trail before it is through. So all differences come with the first portion.
- **The head forgot its own stripe.** Its start passed on only the store. The tests of the regional tier passed, and so did the scenario at 3.3 Mbit/s. At 2.4, two stripes' gifts took 14 s. We first blamed the emulator's large packets. A test of real processes now counts each stripe's bytes.
- **A new head didn't know that sites were about to return,** and would have started from its version. Workers now tell it.
- **Returning sites queued like new ones,** 16 at a time, and shared two copies of a portion. In a region of 26 sites, the last came back after 39 s. No returning site waits for a place now. Letting those with the donor's model go first [was a mistake](bugs/slow-returner-blocks-other-sites.md).
- **Any donor would do,** we thought, but [a slow one stopped its region](bugs/slow-donor-stops-the-region.md). And [denormals](bugs/denormals-pass-for-bad-memory.md) set off the digests.

## With a spare

With a spare, the scenario failed before its fault. The copies of four stripes overflowed the links' queues, machines went unheard for 2 s, and the spare took healthy stripes.
After the fault, the gift shared its link with a loan and a copy.

| Tried, at 2.4 Mbit/s | The site has its first model after | A lost worker: no round for | A lost head |
|---|---|---|---|
| Loans at full speed | 33 and 80 s | Over 40 s | 35 s |
| A machine fills one cold copy at a time, and none during its gift | 82 and 76 s | 29 s | Over 40 s |
| **A loan slows down while its packets wait over 50 ms in queues** | 31 and 31 s | 10 s | 14 s |

The second failed because one loan beside the rounds is enough to lose heartbeats. A loan keeps a sixteenth of its best rate, so that it ends on a link that is always full.
On this link no copy got warm within the run. A network whose queues hold under 50 ms sees no change.

## The result

A hub has 4 stripes, 2M synthetic values and steps of 1.6 s. One machine is killed for a second. The lab allows 20 s without a round. Each figure is one run on a crowded machine.

| LAN, Mbit/s | Lost | Before | Now |
|---|---|---|---|
| 3.3 | A worker | 23 s | 12 s |
| 2.4 | A worker | No round in 59 s | 13 s |
| 2.4 | The head | | 14 s |
| 2.4 | A worker, and another during the gift | | 14 s after the second |
| 6, with 6 sites | A worker | 14 s for two sites, and 36 to 39 s for four | 6 s for all |

At 2.4 Mbit/s, a stripe's bytes need 7 s. The new machine turns sites away for its first 2 s, and a missed difference takes 3 s. **13B values have not been run again.**

## What it costs

- A hub's memory in rounds is unchanged. Between two shifts it holds P and the differences, which it used to free. During a gift it has two P, but no staged updates.
- After a shift, every rank holds a second copy of its P for a moment, as when it joins, and makes about four passes over it. Only the donor and the sites that fetched used to.
- If a hub's sites are gone for good, a new site waits 3.5 s after the head's restart. That was so only after a worker's.
- A donor that sends nothing holds up new sites for 10 s, where it was 2.

## What is left

- A site that wasn't at the donor's round fetches the lost stripe, and [may miss rounds](bugs/site-behind-the-donor-misses-rounds.md). A second fault starts that fetch again.
- A site fetches everything if it is over six rounds behind, or if no site returned before the hub had waited 3.5 s and had its version. So do all sites when the region's model is given up, as after a restore.
- A hub that loses every machine needs the whole gift.

## Why lost work is still not sent again

A shift refuses the region's unjudged work, and so does [a head that returns to its spare](bugs/returning-head-drops-rounds.md). Sites could keep their updates until the verdicts, and offer them again after `refused_closed`.
That was [built later, and not kept](resending.md). These were the obstacles that we saw by reading:

- **Memory has no bound.** A cut-off region's updates wait for the whole cut. They must be summed for each delta, and a site learns an update's delta only from its receipt, which may never come.
- **The verdict comes late.** The site has trained on from a model without that work, and may have done the same progress again. Adding old work to a model that has moved on is [what raises the loss](bugs/far-work-is-added-elsewhere.md), so this needs a study of real losses.
- **A fate is final (P2), and gives the samples back (P9).** So the fate must wait for the second try, and the samples must stay leased across the incarnation that ended.
- **Ranks must agree** to offer the sum, under a name of its own, although they hear the verdict at different steps. A device keeps its unsettled updates itself.

Keeping A on the survivors doesn't help: a delta counts whole or not at all, and the lost stripe's part is gone.
