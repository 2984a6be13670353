# A hub's life cycle as state machines

## The problem

Agreement, the global tier and the regional tier were state machines that the simulator ran. The code that starts, stops and
replaces them was not. `Machine` in `hub.cc` and `RunningHead` decided while they polled atomics against the real clock, between
calls that opened disks and ports. The simulator ran `Placement` alone, under a model in which a stripe started and stopped in no time.

So only tests of real processes reached these rules. The 86 tests of stripes, drains, stops, starts, vouching and disks take 238 s on three
cores, and each tries one order of events. The next changes to recovery all fall in this code: survivors that keep their state, warm spares,
and planned handovers.

## The options

| Option | For | Against |
|---|---|---|
| Give the old classes a clock and interfaces for disks and links | The least change | Calls still block. A simulator has one thread, so it could not hang a disk in the middle of a step |
| One state machine for the whole process | One place | A head's rules would share state with a spare's, though they begin anew with each start of the hub |
| **One state machine for each lifetime** | Each is small, and is made anew when its subject is | The driver passes an ending from one to the next |

We built only the third. The others were judged by reading.

| Class | Lives for | Decides |
|---|---|---|
| `Placement`, as before | The process | Which stripe the machine holds |
| `LifeCycle` | The process | When to open, start, close, record, retry, give up and exit |
| `Crew` | One gathering of a head's workers | Whom to dial for each stripe, and when all are there |
| `HeadLife` | One start of a head | Its rank and incarnation for the workers, standing aside, and why it ends |

`LifeCycle` returns a list of effects, and their order is part of the rules. For example, `Close` comes before `Record`, since a stripe that
still ran would write the counter that the record removes. Log lines are effects too, so that "fenced" still appears only once the stripe
has stopped. Effects run without the lock, so `status` and a stop never wait for a disk.

A worker has no state machine. It ends when its link does, and passes a stop on to its head.

## What the simulator does with them

`--kind life` drives all four classes for one hub of 1 to 5 stripes and up to 3 spares. Effects wait in a queue, take up to 1.5 s, and hang
with the disk, while `Placement` and the links go on. [Its README](../tests/sim/README.md#the-life-cycle) lists the faults and the checks.

The other regions are a model: a ledger that grants incarnations, and sessions that go to the highest rank. Running the real `Head`
there would have meant a simulated mesh for ranks, and a disk for each machine in place of one for each hub. The kinds with `--spares` already
put the real `Head` through takeovers at any moment, with no rule for when they come.

A seed takes about 6 ms. 20,000 seeds broke no check, so the move found no bug in the old rules. In 500 seeds, stripes started 12,437 times and
machines were fenced 1,028 times. Rival heads are rare: 18 were superseded, and 10 withdrew.

Each of eight mutants fails within CI's 2,000 seeds:

| Mutant | First failing seed | The check that fails |
|---|---|---|
| A fenced machine goes on | 2 | A disk is recorded for another stripe while the last one writes |
| The claim is recorded before the stripe stops | 4 | The same |
| A spare keeps the drain of its time as head | 8 | That very rule |
| A worker stops without waiting for its hub | 3 | A stop with no fault lost work |
| A stripe starts again after its stop | 1,509 | A process that was asked to stop ran on |
| A failed disk leaves no mark for the next process | 17 | No spare made up for the machine in time |
| A head ignores one lost worker | 1 | The same |
| A head keeps a worker that has been replaced | 5 | A head began with the wrong machine |

The fifth is caught by one seed in 2,000, since the next request to stop nearly always ends the process anyway.

## What changed in behaviour

A head that finds a twin, or is outvoted for good, now closes and stays closed. Before, it could begin to open its disk again in the moment
before its process ended.

## Where the next changes go

- **Survivors that keep their state** have since been built, in `Crew`: see [shifts](shifts.md).
- **Warm spares and planned handovers** have [a page of their own](warm-spares.md).
