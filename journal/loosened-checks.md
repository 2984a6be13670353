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

**Stops on uneven links.** The simulator gives a stop 60 s, and 2 of 2,700 uneven seeds need more. `serve`
[waits as long as data moves](bugs/stop-over-thin-links.md). The limit was widened once, and is back. None of those seeds is among CI's, but any change to the hubs draws them anew, and one such draw has failed CI.

## Since ca115bf

A reader who wrote none of them read every change to an existing test, checker or model up to a30867b, and the manual's. New tests got only a glance.

| Weaker, and strict again | Now |
|---|---|
| The audit no longer required the buffer writes of an update with no receipt to arrive together | It does. Such updates are rare in a run, so this is little exercised |
| The test of what ranks count made its integer buffer large | It has a small one too, since those share a broadcast |
| The test of two optimizers gave each half of the array | It also has both write the same values, and requires [the error](bugs/line-search-is-refused.md) in the first such step |
| `trust_test` gave every operator the credential of `revoke` | Only the one that mends a list has it |

| Weaker, and left so | Why |
|---|---|
| The audit lets a lost write to a buffer come with any later update of its site | That is the fix, and it must come once the site has heard |
| The mutant `a-word-ends-the-rounds` | The simulator missed its first form. It catches this one only at seeds beyond CI's 4,000. Spin has the fault as `VOUCH_AT_ONCE` |

| As strict, or rightly changed | Reading |
|---|---|
| `AFifthOfALinkKeepsItsWorkFresh` | Twelve deltas in 60 s is the old rate without its phase, `Kept` has its old bound, and the bound on age is new. It is at its limit, and its authors saw other seeds fail |
| `test_versions_go_on_while_new_addresses...` | It waits 24 s for a takeover of 10, where it waited 9 for 2. The assertions are the same |
| The seeds of slow stops | The four old ones pass. Of the three new ones, only 582 still fails |
| The simulator's operator, and `takeover.pml` | The operator restarts nothing, and vouches only truthfully. With no words the model is the old one |
| Late residuals, `ClosingStage`, a word in every round, the list in doubt, the operator's wait, and a worker that returns | The old expectations were the bugs. The new ones are as exact |
| The test of another cluster file takes `outer_rate` | A worker now takes `lan_bits` from its head, which has its own test |
| The study's rule | It chooses its bits as the hub now does. No bound changed |
| `--uneven`'s 270 s, rivals' versions, vouching for an old copy, a sketch's headers, loads by hand and `streams.py` | Stricter |

**Promises that were made weaker, and not kept by a fix.**

- A stop took "two or three versions, however thin the links are". It now takes more for each hub that is behind.
- A site's open connection takes a renewed credential only in the old one's last 30 days, and otherwise dials again.
- Regions whose addresses change must be restarted together.
- `members` counts the tokens that a site dropped after a refusal or a restore only if it trains on.
- A large edit of a few rows or columns [passes as work](bugs/row-edit-overshoots.md).
- `version` may be newer than the weights.
- The digest of a version that a restore replaces need not be a majority's.

## Since a30867b

A reader who wrote none of them read every change to a test, checker or model after that, and the new tests too.

**Weaker, and strict again.** The test of absurd tokens came to allow the refused tokens of the sound steps that the site dropped. The absurd count, added to those, would have wrapped round
and passed. It now requires whole steps' tokens.

| Weaker, and left so | Why |
|---|---|
| The test of a frozen hub no longer counts the receipts from before it froze | That work was young when it got its receipt, so no hub could have known. Every later receipt is judged as before, and so is a stopped hub |
| The audit owes a lost write later if the update that may repeat it is lost too | A site can't repeat it before it has heard of that loss. The write is still owed, unless that update never gets a fate |
| The audit owes no write after poison, a restore, or a refusal that isn't for age | As before, but for age. It hides [an open bug](bugs/reset-forgets-earlier-writes.md), which has a test of its own |
| The test of chaos seeds runs its two in turn on fewer than 8 cores | They [starved each other](bugs/chaos-seeds-starve-each-other.md). Seeds and limits are the same, and on 8 cores so is the load |
| The tests of four fixes that were undone: edited rows, FTRL under another name, tasks in turn, and a region's long work | Those that show the bugs are expected to fail again. Those of the removed code went with it |

| As strict, or rightly changed | Reading |
|---|---|
| The audit owes the writes of an update that was refused for its age, and of the steps dropped with it | The old expectation was the bug. Those writes are required, and not just allowed |
| A user's momentum now changes on the way to the default rule | The old expectation was the bug. New tests require all of the momentum to be paid, and none faster |
| The line searches call `begin_again` | The old calls can't be told from two optimizers, whose test is now stricter. It is a break for such loops |
| `HandoverTest` counts only files with values, after the heir's answer | A sender now keeps its copy until that answer. A new test bounds the notes |

**An expected failure that could pass.** The test of [a lossy path](bugs/lossy-path-is-used.md) waited 45 s for one slow parcel, and in 1 run of 90 there was none.
It now also requires the relay's route. It failed in 30 of 30 runs, each at once, and still passes if the path loses everything.

**Tests that had never been seen to fail.** Each fix was taken out, and its test then failed: a sketch's headers, a spare on a thin link, far hubs in `status`, a stray version,
the messages of `unpin` and of a full disk, a residual that is sent again and counts once, a relay that stops last, far replicas, an expired peer, a reader's stand-ins, and
four of lost writes to buffers. Two lines that connect such fixes have no test: the mesh's figure for a parcel's headers, and the monitor's telling a survey of the routes.
