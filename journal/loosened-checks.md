# Checks that were loosened after a failure

Up to 98bbdac, some checks gave way when they failed, and each then hid a bug. This is where they stand now that most of those are fixed.
[Later changes](changed-checks.md) were read too.

| Check | Now |
|---|---|
| The plain Python tests use `lan_bits = 32` and S = 30 | The default `lan_bits` is back, since a leaving site's [last rounding](bugs/last-rounding-is-not-sent.md) is now sent. S = 30 stays, and hides no bug: at a beat of 0.1 s a busy machine makes work old, and its discount is right |
| One test made its idle site leave, and another polled for the closing version | Both restored |
| The matrix replay's allowances for a restore and for what the codec holds back | In part. What is held back may now have only its own share, at a later version's gain, or that of a later delta of the same process until [that is made up for](bugs/rest-takes-the-next-share.md). `test_hosts.py` requires that replay to judge most deltas, and it judged 1,056 of 1,077. The allowances for a restore and for work that never arrives stay, since a restore or a reboot [still drops](bugs/crash-drops-residuals.md) the codec's errors |
| P3 allowed 1.6 to 2 times the discount | The lab, the audit and the simulator require the exact discount. The audit and the simulator also work out each share, so the discount must be in it. The lab only bounds a share by 1.6 times its discount |
| A thin region need never rejoin | In part. The simulator now requires its work in new versions with every codec, and that held in 900 uneven seeds, five of which ended early at a slow stop. The lab still excuses a thin region whose sites are told of their loss |
| `--uneven` waits 900 s, not 90 | In part: 270 s, and 900 only with a bare majority, which may [need a thin replica](bugs/majority-needs-a-thin-replica.md). About one seed in 25 needs over 90 s there, and one needed 784. Elsewhere about one in 100 does, and the most was 210 |
| The simulator passed a kept version that all hubs had lost | Restored, unless a lost disk took the last copy |
| Swapped payloads were tested without history, and the mutant `trust-any-checkpoint` was deleted | Both restored. `hub_test` has to catch the mutant |
| The lab's P5 allows T + 1 s, and sites to join anew at a restore | Unchanged. The 1 s is for a round's model to reach a site, and has been there from the start. The audit has T exactly. Joining anew is how a restore works |
| A signal's handler need not return from `leave` | Restored |
| A new site need not know the run's unit | Restored, since a join [begins at no model from before the unit](bugs/new-site-learns-unit-late.md) |
| Chaos seeds that failed under load were rerun, and most of those with damage or uneven links never ran | Not made up for |

Ten mutants that guard these and the later checks were run, and each was caught: `combine-a-piece-twice`, `buffers-ignore-shares`, `a-discount-is-only-claimed`,
`an-outage-pays-out-twice`, `old-updates-get-a-new-label`, `a-region-is-believed-about-an-age-to-come`, `any-sketch-will-do`, `drop-a-kept-version`,
`trust-any-checkpoint` and `a-restarted-rank-goes-unnoticed`. The lab's mutants were not run.

**Thin regions at 4 bits.** The simulator's excuse for them hid two bugs: [a checkpoint starved the sketch](bugs/checkpoint-starves-sketch.md), and
[a replica that rebooted](bugs/thin-replica-reboots.md) got none. A link can still be [too thin for a sketch](bugs/link-too-thin-for-a-sketch.md).

**Stops on uneven links.** The simulator gives a stop 60 s, and 3 of 900 uneven seeds need more. `serve`
[waits as long as data moves](bugs/stop-over-thin-links.md). The limit was widened once, and is back. None of those seeds is among CI's, but any change to the hubs draws them anew.
