# A rebooted replica in a bare majority

## Problem

With three replicas and one down, a reboot of another stopped all versions until the third came back. An old copy of a
disk looks valid. If the rebooted replica and the absent one had chosen a version, and the disk was then rolled back, the
two that are up would choose another in its place. The counter that rules this out is in memory, and a reboot ends it.

## Options

| Option | Outcome |
|---|---|
| Trust a disk that looks valid | `agreement.pml` fails with `TRUST_DISK` |
| Let the replica that kept running vouch, by the last stamp that it heard | Unsafe, by reasoning: the rebooted one may have voted with the third after that |
| Have the two agree that the third is out, and let it vote only once both have taken it back | Safe, we think, but if the one that kept running then dies, the other two are a majority that can't act. It moves the hole in P7 |
| Workers hold the stamp, told in the background | `vouch.pml` fails with `NO_WAIT` |
| Workers hold the stamp, and any one of them vouches | Fails with `ANY_WITNESS`: a worker that a spare replaced still holds the stamp of that moment, which is when a snapshot is likely to be taken |
| Workers hold the stamp before a write returns, and one more than there are spares must vouch | Holds in all 713,664 states of 2 workers, 1 spare and 5 writes. Built |

The model needed two more rules, each with a switch that fails without it: a head that is recovering has its workers
forget their stamps, and so does a machine that takes another stripe.

## What it costs

A vote and an append each wait for a round trip inside the region. By calculation that is 10 ms of a version; it was not
measured. A paused worker now holds up its head's votes too, until their link ends. A hub of one machine pays nothing.

Spares could be witnesses as well, which would cover two stripes and a spare. A write would then have to wait for some of
them, and a dead spare must never stop a hub, so that was left out.

## One machine

No safe rule exists: nothing but the disk outlives the reboot. `headwater vouch` takes an operator's word. The hub still
refuses it when its disk is empty or damaged, or when a peer knows a later incarnation. The simulator has an operator who
vouches truthfully at random moments. The workers' part is not in the simulator: it has the model, and tests with real processes.
