# A sample is done only if it was trained

The ledger's account of places was sound, but independent tests broke P9 in a dozen ways with no fault at all. There were three causes.

## Python guessed what the loop had trained

A batch that the loop has at a `break` may be in its gradients or not. Four flags guessed which, and each wrong guess lost a batch at every later `break`.

| Option | Outcome |
|---|---|
| Guess from the last few steps | The two loops make the same calls, so some loop always loses samples |
| Look at `.grad` | DeepSpeed and Megatron-Core keep gradients elsewhere, and arrays have none |
| **Take back all that no step holds, and record it as doubted** | Nothing is lost. The count of repeats becomes an upper bound |

In a prototype against a fake library, the guesses lost samples in 846 of 2,000 random loops, and taking back lost none. `tests/python/random_loop.py` runs such loops against real hubs.

## A file posed as one step's batch

The ledger heard of a file only at its end. Now each update lists its open files.

| How the ledger tells a second go at a file | Outcome |
|---|---|
| The first update marks the file as begun | That update may be lost while later ones are applied. The site can mark it again, unless it stops first |
| Every update marks it until one is known to be applied | Several updates are always unjudged, so each file would be a repeat |
| **Each go has a random number** | Any applied part makes it known. It costs 8 bytes, once |

When a place becomes done, the ledger forgets its readings. If a cut-off site was still reading it, that reading counts a second time. So here too the count is an upper bound.

## Giving up had no state

A batch that was skipped twice became done, an empty file was barred for good, and a sample that gave NaN came back for ever. All three now become **failed**.
Loops go on, but the pass isn't done.

A site can't tell a bad sample from its own fault. To ask for applied work between two failures helps in mid-pass, but at the data's end no other work is left.
So a site gives up readily, and what follows makes that cheap: a second site gets a try, and a bar, a restore or a site that joins at the end frees failed places.

Only refused updates are halved down to one sample. Each skip halves a loss scale, which takes 2,000 steps to double again, so a skipped batch gets two tries and fails whole.
