# What "ready" and exit code 0 mean

**The problem.** Operators and schedulers go on to the next machine when one is ready, or has exited with 0. Three separate guesses stood behind those answers, and each was wrong:
[a worker that hears a head](bugs/empty-machine-is-ready.md), [a spare that has its grant](bugs/handover-ends-before-pins.md), and [4 s without a leader](bugs/stop-without-a-leader-loses-work.md).

**The design.** The head knows two facts, and sends both to its workers with their incarnation, so that no worker hears of another shift than its own.

- The hub **has work** while an update that it took has no verdict.
- The hub is **stocked** once it serves and votes, and every disk of the shift rebuilds the pins, and the first version that a leader confirmed to that shift or a later one.

| Option for "stocked" | Outcome |
|---|---|
| The disks rebuild the newest version | Not built. It is false for a moment after each version, and always on a link that trails the run |
| At most two versions behind, as the head's readiness had it | At rest, the two versions may be the ones that the replaced disk held |
| **The first confirmed version of the shift** | Chosen. No earlier disk can have had a later one, and the debt doesn't grow |

It stays true for the rest of the shift, unless a pin is lost. So workers stay ready while the hub has no leader, and only the head shows that.

Exit code 0 doesn't mean that the disk may go, if no spare has taken the stripe. The hub then still needs it, or must fetch the stripe from another region.
