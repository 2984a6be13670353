# A review of the checks that changed

A fault test may be replaced only by one as strict. This is a second reading of those that changed after b76baea.
None was found to hide a fault of the product. Several were looser than they had to be.

## Tightened

| Check | What it let through | Now |
|---|---|---|
| The lab's P6, for thin links | At full pace, equal links pass its test of thinness too. So any region that never rejoined was excused, if its sites heard of refusals | The link must also be under 0.6 of another. A forged record shows it |
| The matrix replay, for a restored version's deltas | Any weight, even none | The usual lower bound, and 1.4 squared times the upper. A doubled delta can still pass, under lossy codecs only |
| The simulator's disks, with a hub left behind | The whole check, on every hub | Only the count of payloads, since that hub holds a lease |
| The closing version's carry | A carry on any version | Only on a closing one. The simulator takes its size from the ledger; `update_rule_test` checks that |
| `Kept` in tests/pace | A region that did half as much work | The old ratio is back beside it, with its bound of 0.9, over 140 s. It is 0.95. Over 10 to 50 s it ranged from 0.95 to 1.05, so 0.8947 over 20 s may well have been chance |
| `hub_roster_test`'s owners | Nothing else tested that a leaving hub owns no shards | `cut_policy_test` does |
| `Adopt(5)` in `joining_test` | A hub now gives up a resumed model that is newer than its version, and nothing tested that | A test of its own: the site waits, and never goes back |

**The delta at 1.55 times its weight** is the codec's doing. `chaos --rot --seed 8` restores version 4, and showed it again: that version's
larger delta was held 1.50 ± 0.04 times, and its smaller 0.55 ± 0.21. With 32 bits, the same seed gave 1.00 for both. The entropy codec
keeps a frame's whole length, so it enlarges what is loud and holds back what is quiet. The next steps would correct that, but a restore drops them.

**A mutant that trusts any checkpoint** survived the simulator. By our reading, that is because it forges only checkpoints whose digest is in the ledger
already, so the hub rebuilds before it could serve. `lockstep_test` now covers the time of doubt, and fails with that mutant. `test_disks.py`
swaps two stripes' payloads in a real hub.

## Kept

| Check | Why |
|---|---|
| P5 around a restore | Sites join anew then. They get the time that any join gets, and only the check that members stay is paused |
| `old_work_is_discounted`, and the simulator's check of age | P3 now discounts old work. Both bound a share by 1.6 times its discount, which a small share meets undiscounted; `shares_test` covers that. The lab's allows twice the rule's discount |
| No history on a lagging hub; history in the disk bound | As designed. The check is that hubs agree, so it misses a kept version that all have lost |
| Only served digests, under `--rot` | A forged checkpoint must be loaded to be found out |
| 900 s for progress, under `--uneven` | Ten times the limit, for links of a tenth |
| A hold only when versions are skipped | Rounds now go on while a region moves by one version |
| A pause of 40 versions | Work is refused only past 8 S + 7 |
| `NeverOvershootsTheFirstStep` | The warm-up that it tested [is gone](ringing.md). The test of convergence has no run younger than 200 steps |
| A round of over 2 s in `sizing_test` | 5 bits for 8 would make the old 3 s 1.9 |
| `ATornTail`, `ALedgerShorter` | A lost entry is now [mended](disk-damage.md). The hub must still not vote without it, and now may only fetch |
| `lan_bits = 8` in the test of the Trainer's best model | The test is about loading. A leaving site loses its last update's rounding, there 0.5% of one update, once. A crash loses the whole update |

## Later changes

| Check | Reading |
|---|---|
| A drained run's ledger may gain one entry | Kept. The entry must have no version, verdict or grant, so the run is still at rest |
| The test of separate hosts ignores notes about the matrices | Kept. That replay is new, and the marks must still judge every delta, as before |
| The replay allows the entropy codec to hold back more | Kept. Frames that decode to centroids do hold back that much. A delta that could hide in the allowance is listed as unchecked, not passed |
| The plain Python tests use lossless uploads and S = 30 | Kept for tests of exact sums. It does hide that a site's last update loses its rounding, which is a fault of its own |
| The audit let a rebased delta's share be 1.6 times its discount | Tightened, since an undiscounted share of a third passed. It now works out every share of a round or a version from the receipts, to 0.01%. The lab and the simulator keep the weak bound |

## After 98bbdac

| Check | Reading |
|---|---|
| The lab's P6 lets a hub on a thin link show no version while its sites get them from a sketch | Tightened. One sketch excused the whole gap, however long. Now each wait between two sketches has the usual limit, and a forged record shows it |
| The lab's lower bound on an old delta's marks | It was multiplied by the discount again, so a dropped delta with a discount under 0.3 passed. 071bb01 takes the discount off the codec's share alone, and a dropped delta fails again. Kept |
| The lab's P5 skips a hub's round 1 | Kept. That model is what the hub starts from, and has no members |
| The synthetic model has noise between its marks and its matrix | Kept, though it changes the workload. It applies only to stripes of over a million values, so chaos still puts both in one frame |
| The replay has the new whitening | Kept. Its tolerances are as they were |
| P3 in the lab and the simulator | Stricter: the exact discount, where twice that was allowed |
| The simulator judges a sketch by its distance from a version | Kept. It is new, and has a mutant. It judges values in lossless runs only |
| A simulated site takes a model that it already holds | Kept. It follows the protocol, and no check changed |
| One harness for `tests/cli` | Kept. Every assertion and time limit is still there |
| `AFifthOfALinkKeepsItsWorkFresh` | Its bound on each delta's age became one on the share that counts, 0.4. That is looser, but it is a test of pace, and a run without sketches still fails it |

These were changed by the audit's own author, and have had no second reading.

| Check | Change |
|---|---|
| The lab's P5 around a restore | The pause now starts when the region's sites first get the restore, if that is before its hub shows it. `chaos --uneven --rot --seed 1802` had five alarms, each at that very moment, from sites on a sketch |
| The audit's bound on a delta's base | While sites train from a sketch, it is their version and not their hub's. Each update's age is now also checked against what its site had seen |
| The audit around a restore, which it never made before | A site may dial again until it has the restored weights, and may drop the step that it was in |
| The audit with a budget cut to under a sixth, which is new too | That hub need not be ready or recover in time. Its work is owed only while it holds a version |
| The audit's rule that a slow site is not refused as stale | It no longer applies to a step begun from a version that was already over S behind. A hub that was catching up had given one that was 47 old |
| The audit's rule that all ranks get the same receipt | One may be told that the hub restarted, if no entry has the other's delta. A power cut fell between the two |

`test_history_thins_out` now waits until an old version is gone from every hub, and then makes the same assertions. It had failed once because a hub that connected
80 ms late asked the others to keep their steps, which they do for 15 s. Their disks showed it. This change has had no second reading.

## With the fixes of 98bbdac's bugs

A reader who wrote none of them read every changed assertion since 7ea7546. [Older loosenings](loosened-checks.md) have their own page.

### Weaker, and strict again

| Check | What it let through | Now, and what that showed |
|---|---|---|
| The simulator's buffers, to which every region wrote 7 | Any share, and any lost or repeated write after a value's first | One region drives each value ever higher and another ever lower, and a version must hold their mean by share. It is judged with the lossy codec too. No fault showed. With spares the two values are fixed |
| The simulator's carry after an outage | A carry of any size, in any version that called itself an outage's end | Such a version must hold only work of over 45 steps, and have no momentum and a rate of at most 2. Any carry must be the last look-ahead. No fault showed |
| The torchtitan test's tokens | The total was within 18 steps at some moment, so steps could be lost or doubled | Both launches' steps are counted after a drain, and must add up exactly. The range had hidden one missing step. It is the one after the load, which the manual says is dropped |
| `SliceMixer` released no residual of a step that may be taken back | The guard moved to the combiner, and its assertion was deleted | `HandoverTest.NothingIsSentWhileItsStepMayBeTakenBack` |

### Weaker, and left so

| Check | Why |
|---|---|
| The audit without `--lossless` | It sees whether a step is in a version, but not its share or a second time. Only buffers cross a lossy link exactly, and they [no longer add up](bugs/buffers-add-up.md). The audit in CI is lossless, and lost nothing |
| The simulator's discount after an outage | Long work that missed the end may have either of two exact discounts, since the checker doesn't judge what is long. It never counts for more than before. Only `Weighing` requires the smaller one |
| Loads at NumPy and C++ sites | Their tests went with [the two ways to find them](bugs/guessed-loads.md), neither released. One case stays, and is expected to fail. Likewise for unreported decay, a few rows loaded through `.data`, and `sys.exit(1)` in mid-step |
| A linear search for the rate is named in a warning, not an error | The error could end an honest warm-up. That the search moves the run is still shown by a test that is expected to fail |
| `test_a_load_of_a_few_rows_never_moves_the_run` restarts with its state | Without one it failed once, with a false error. That was [a bug](bugs/young-run-looks-new.md), and since its fix the test has no state again |
| `Stops.AHubWhoseMajorityNeedsAVeryThinLink...` has 900 s, not 60 | It never passed, since the link needs longer. `serve` now waits for as long as data moves. It still requires all work to be judged |
| `Weighing.WorkThatItsRegionRebasedEndsNoOutage` is gone | The head now decides that, and `LongWork.*` tests only its choice of base. No test has the whole path. The script that showed the bug still passes |
| `OpenDeltaTest.AFarLargerUpdateIsLimited...` sets the weights' size | Of two members, the larger is now limited only on further evidence. The manual says so |
| The mutant `a-restarted-rank-goes-unnoticed` | The simulator no longer catches it, so `client_test` has to |

No check of P3 looks at the outer rate. The version that ends an outage may have a rate of up to 2, chosen to make up for its deltas' discounts.

### As strict

| Check | Reading |
|---|---|
| `recovery_test`'s quorums | Safety is stricter: an empty disk clears no restarted one of doubt. The claim that such a mix recovers by itself [was the bug](bugs/empty-disk-vouches-for-old.md). The simulator's operator vouches only if a disk was lost, damaged or replaced |
| `takeover_s` of 10, not 2, in two tests of `test_stripes.py` | They count takeovers, and a stall of 2 s rightly starts another. No assertion changed, none was on the time, and the other tests keep 2 |
| The lab's replay leaves an update of over 128 steps and 16 rounds unwhitened, and clears M at a momentum of 0 | It follows the rule, with the same tolerances. |
| `test_an_export_has_no_negative_variance...` | It is now `test_a_buffer_keeps_its_sign_whatever_its_name`, which is what it asserts. The old one required a wrong answer |
| `Kept` in tests/pace takes 7 of 15 versions for a half | The old form failed on that count alone. A region in every second version has 7 or 8. The bounds on the share are unchanged |
| `Rejoining.ASiteDoesNotDouble...` | Its first form waited for a merge that the fix withholds. Its work is now 30 versions old, and the same bound of 1.2 holds at every step |
| `Placement.HeadsThatCannotHearEachOtherSettleForGood` gives both heads sites | The fix needs them. Idle heads still swap, which loses nothing, and keep their test |
| `NothingComesLaterThanStaleWorkMay` waits 8 S + 8 versions, not S | A residual now ages as work does, and a new test has its discount |
| `TheRegionCountsNoMoreSteps...` | Its first pause was a site that had never joined. Both now pause after working, and the count that sites are given has the same bound |
| `test_a_stop_waits_for_as_long_as_its_data_moves` | It waits 75 s, not 61, with quick versions, which the old rule would fail. `StopLimit` has the slow ones |
| The tests of exports into another run's folder | A run with no files of its own now removes only another model's, so that case got another model. A new test has the same one |
| A position at a late site, and counts of type `kInt64` | A late site begins at the run's position. Exports are now exact where 5% was allowed, and a count that grows past 24 bits keeps a test that is expected to fail |
| `with site: sys.exit(0)` drops the last work again | As on 98bbdac. The test that said otherwise came and went with an unreleased fix |
| The tests of fingerprints, revoked hubs and a mended slip | They were expected to fail, and waited for what their bugs did. They now pass, with more cases |
| The test of an idle region's rest at the closing | That rest now arrives at once. The new test requires its share and its values, and keeps the bound on what the closing moves |
| `FastRegion.EndsNoOutageWhenItComesBackAlone`, and the closing after a crash | The first passed without its fix, and was remade with the same assertions. The second now has the usual wait, not 12 s, since no time is promised |
| The panel rule's test of decay | `RoundStepsTest` has it, exactly where it allowed 20% |
| The lab's uneven budgets have a floor | The cluster file refuses less |
| `trust_test`: an early record is trusted after a restart | Only on the same boot. The test now reboots too |
| `session_test`, `receipt_book_test`, `joining_test`, `arithmetic_test`, `weights_test`, `diagnosis_test`, `books_test`, `beat_test` | They follow fixes, with exact values as before. Tests of `resume()` went with it |
| The models in spec/, the simulator's spares, ranks and sketches, and the tests of swapped payloads and of `restripe` | Stricter |

## After b40d10c

A reader who wrote none of them read every changed assertion, limit, workload and seed since b40d10c, and the two changes just before it.

### Weaker, and strict again

| Check | What it let through | Now, and what that showed |
|---|---|---|
| The simulator's limit on a stop, with `--uneven` | 60 s more than the links needed for four versions, if that was over 60 s. The hubs' own payloads set that need | 60 s again. None of 900 seeds used the allowance, not even the one that it was made for. [Five fail](bugs/stop-over-thin-links.md) with or without it, and four of them are in a test that is expected to fail |
| `AFifthOfALinkKeepsItsWorkFresh` | Any rate of deltas | Twelve in a row must fit in a minute, and a fixed minute must hold 11. One comes every 5.3 s, so the old 12 in a fixed minute passed by its phase. The new bound on age stays |
| That test and two other thin ones had dropped `Kept` | A region in fewer than half of the versions | They require both `Kept` and the new comparison with a peer, and pass |
| `KnownBugALeaderGivesWayThoughOnlyItReachesAnIdleRegion` was deleted | Tests of the mesh replaced it, so none required that far work is applied | `test_work_at_both_ends_of_a_chain_of_hubs_is_applied_whichever_leads`, with six real hubs. It fails on b40d10c |
| `LeavingARounding` turned `overlap` on | Any fault of the default, which now reads a copy | It runs both ways, and passes |
| The test of a count past 24 bits took the new wide type | A run of an earlier release [still rounds](bugs/int64-count-is-rounded.md), and no test showed it | The old case is back, and expected to fail |
| The test of an export under way had a whole shard for an empty one | That an unfinished shard is removed later | It has both. The empty one has a name of today's exports: under an older name it may be another program's, and stays |
| The test of an optimizer's own attributes had a list for a string | The string | It has both |

Two new tests were mended. `test_a_hub_that_has_lost_both_lists_admits_nobody_until_it_has_one` never asked the hub before it had a list.
`test_versions_go_on_while_new_addresses_wait_for_their_restart` forbids a takeover, which a stall of 2 s rightly starts. It now has a `takeover_s` of 10, and waits 80 versions.

### Weaker, and left so

| Check | Why |
|---|---|
| The simulator lets a hub with no leader and an unproven disk give its region an older version than an earlier process did | That is [the fix](bugs/cut-off-reboot-admits-no-site.md), and the old form fails 10 of 164 seeds. P4 is about each site, and a simulated site still fails the run if it is sent an older version. What a hub serves may never go back, and that new check caught both of its mutants. One of them survives CI's 300 seeds, and shows at seed 633 |
| The replay lets what a codec held back have its own share times a later version's gain | The old bound was wrong for a region whose share fell while the gain rose. It applies only to the entropy codec, and a later process's factor is no longer allowed. In two records it left 50 of 292 and 27 of 1,069 deltas unjudged, where the old one left 53 and 27 |

### As strict

| Check | Reading |
|---|---|
| `PoisonReachesNoModelAndItsSiteRecovers` | It reads the last receipt only once there is one. The conditions are the same |
| `process_group=0` in `tests/cli` | No assertion or limit changed. A paused hub now stays paused |
| The tests of a spare that can't hear its head, and the mesh's tests of rivals | The old ones required that a working head be displaced, or drove `SetHeads`, which is gone. Their cases are now in `RivalsTest` and `test_stripes.py`, with voters and others |
| `test_a_main_program_that_exits_hands_in_only_whole_steps` | Exact values, as before. The whole step now arrives where it was dropped. An edit after the last step is no longer sent, as the manual says |
| Two tests whose last step is dropped with a load | Stricter: the same weights, and `leave` must fail |
| `test_a_load_never_moves_the_run`, the few rows loaded through `.data`, and the mask | The old cases stay, and are expected to fail where they still do |
| `KnownBugLeavesOpenSslStanding...` | It required one remedy, which a library can't give. The new test requires that the threads stop first |
| The wide buffer of two writers | Its bound is still the writers' range, and it has more cases |
| `ALimitOutlastsAFailover` | An exact share, as before. The old one was a lone delta's whole say, which was a bug |
| `WhenAllLinksFall...`, `test_hosts.py`, a new site's unit, and the simulator's thin regions at 4 bits | Stricter |
| `NeverRelaysTwice`, `weights_test`, `handover_test`, `arithmetic_test` and `KeepsTheLinkWhileVersionsGoOn...` | They follow fixes, with exact values as before |
| A Python site's record dates a step after its merge | The lab's check is unchanged, and gets the true time |

The new tests of tests/cli, tests/python and tests/region passed on two busy cores: once, twice and five times. That can't show a rare failure.
`test_a_spare_that_cannot_hear_a_working_head...` keeps a `takeover_s` of 2, since it waits for a back-off of twelve times that. Every mutant still applies to the source, and only two were run.

## After 2d58fcf

A reader who wrote none of them read the changes to tests/ and to the lab's checks, up to 8ed1b97. No scenario changed. The tests that were deleted with residuals,
shared buffers and the swept encoder were judged by their names and by what replaced them. No mutant was run.

### Weaker, and strict again

| Check | What it let through | Now, and what that showed |
|---|---|---|
| The lab's marks, under a lossy codec | A lost or doubled update. The slack followed the scatter of a delta's marks, and the fault itself was that scatter. Of single updates dropped from two real records, it saw 76 of 267 and 31 of 163 | An update's own marks are left out of its slack. It sees 264 and 161, and `test_exactly_once.py` requires nine in ten. Eleven real records, eight of them of chaos, had no false alarm |
| The tests of an applied delta after all hubs crash, and after its hub stops, went with the residuals | No test in tests/python had those faults under a coarse codec | Both are back in `test_codec_noise.py`. They require the delta's share to 2%, and pass |
| Two more tests in that file allowed 30% | The tests that they replaced allowed 12% | 12%. The largest error in four runs was 1% |
| Four tests of a restart or a crash of the hubs | The common fixture had come to have one voter, so the restart needed no agreement | They have two voters again, and pass |
| The export of a short run at 1.2 bits | Noise of 1.5 times the work, and 15% of the work missing | 1.0 and 10%. It has 0.89 and 2%. The old bound on the noise was 0.15: see below |

### Weaker, and left so

| Check | Why |
|---|---|
| No test bounds an export's whole error to 12% at 1.2 bits, or requires a site's last rounding | No closing delta cancels the last delta's noise any more. That is [a cost of the design](residuals.md), and P2 states it |
| `test_a_reboot_takes_nothing_of_an_applied_delta` allows 30% | Its noise grows with the number of steps that the machine manages. Four runs were within 3.3%, and the test of crashed hubs is sharp |
| The lab's marks, if most deltas lose an update | The neighbours' scatter then widens the slack. Lossless runs and the replay of matrices still judge those deltas |
| The lab's bound on a version's noise | It is new, but hardly binds: 10 times the work's squares at 1.2 bits, and 94 times if the scenario leaves the bits to the hubs. `dither_test.cc` has the sharp bound, for one coding |
| The audit without `--lossless` sees only the last round of each delta | Only buffers cross a lossy link exactly, and they are now snapshots. It gained exact shares, and the audit in CI is lossless |
| Tests that predict weights run at 32 bits, not 8 and 5, as does the test of 40,000 tensors | The dither's noise is over their tolerances, which are unchanged. `any_run[default]` and `test_codec_noise.py` have the lossy codecs |
| The other tests on the common fixtures have one voter, and their hubs are killed at the end | They test the client, and never checked that stop |
| A rare small change may have 25% of noise at first, where the sweep left 10% | The swept encoder is gone. The noise is 5% after nine runs |
| The books need not have tokens that were lost with a hub, or dropped after a refusal | P2 now says so. Applied tokens, and those that a running hub refused, are still exact |
| Searches for the rate, loads of a few rows through `.data`, averaged masks and rebound arrays | Their guards were deleted on purpose, and they are [contracts](contracts.md) now. Training with no optimizer, and an unsaved buffer that differs, get a warning where they got an error |
| Expected failures that became properties of the rule, or were deleted as contracts | No passing check was lost, but no behaviour got better either. The new bounds were fitted to what happens: a late region keeps 0.6 of its progress, not 0.9, and a restarted hub's sites go back to its version. `ShortCut` and the two cases of jobs with almost no noise have no test now |
| The audit's run in CI is up to 15 s shorter | It waits for a long calm, not for 40 s, so it has fewer random faults of sites |

### As strict

| Check | Reading |
|---|---|
| `KnownBug` and `known_bug` | Stricter: only the marked check may fail, and it must. The stop on full disks could not fail before |
| The simulator's ledger, after a hub dies in mid-step | It learns only entries that are in the journal on disk, and checks them for forks too |
| The simulator's and the lab's end of an outage, and the fates of a site's ranks | Stricter or new. P3 now looks at the outer rate |
| The replay of matrices | Stricter: 3% for 10%, no allowance for held-back work, and each delta in its own version |
| Tests that left with a receipt, or used `is_handed_in` | Stricter: the same values, and the verdict |
| Tests of buffers in the audit, the simulator, tests/region and tests/python | They follow snapshots, with exact values as before |
| `ThinStopTest`, `ClosingStage`, `SlowJoin`, `SharesTest`, `OutboxTest`, the migrations, and sleeps that became conditions | The same limits, or tighter ones |
| The test of a restarted torchtitan job, and of renamed tensors | Exact as before. The step is no longer dropped, and the model no longer refused |

Corrected copies of four scripts that once showed bugs were read too. Those of a stalled head and of `is_handed_in` are as strict. The two of
refused tokens now pass with any count up to the true one after a restart, which is the new contract. They require exact applied tokens, and that the restart is named.
An outside checker of sites' weights now judges a site by an earlier version during any 4 s without a receipt. A site with a long update
does merge nothing, by design, but that excuse also covers gaps with other causes.

Chaos seeds 1 and 2 with stripes broke P5, P6 and P7 when both ran on four cores beside four other clusters and more tests. Sites fell silent, and no value was wrong.
One at a time, both passed. That fits [starved cores](bugs/chaos-seeds-starve-each-other.md), but doesn't prove it.

### The last changes, up to b8f61c2

The same reader read these, and ran none of them.

| Check | Reading |
|---|---|
| `test_a_checkpoints_buffers_erase_no_later_write` waits until a new site gets the write | Weaker. The workload was changed to avoid a failure, and [that race](bugs/quick-join-gets-old-buffers.md) is open with no test. The known issues list it |
| `test_a_restarted_hub_that_is_behind_takes_back_none_of_a_sites_counts` trains until its work is fresh | Weaker, also after a failure. A site that leaves sooner succeeds, and the export has an earlier snapshot, perhaps another site's. The manual states the rule behind that, but no test has the case from `leave` to export |
| `test_a_hub_that_was_stopped_for_too_many_versions_confirms_no_stale_work` | It follows the new contract, and each stale update must have exactly one refusal. It no longer checks the receipts from before a clean stop, which `test_stopping.py` does |
| The progress of an outage counts once, with S = 30 and not 4 | As strict for fresh work, and the old form ignored P3's discount. The new test with S = 2 has the discount, but takes it from the receipts, and doesn't require that there is one |
| The export of a short run | Stricter: 0.15 again at the default bits, and expected to fail at 1.2 |
| A small decay in bf16, the removed region's status, and `Beat` | As strict. A fused step is now refused, which the new test requires wherever any decay is taken |
| An outside checker of records | Read from its author's list only. Below 30 Mbit/s it no longer requires that a hub holds every kept version in time, which the manual doesn't promise. Its other excuses cover faults and checks that are new |

## After 0ee2d06

A reader who wrote none of them read the changes to tests/, spec/, scenarios/, bench/ and the lab's checks, up to 4d87862. No test's time limit or seed number was changed to make it pass.

### Weaker, and strict again

| Check | What it let through | Now |
|---|---|---|
| A spare that takes over a replica on half a link | The expected failure began to pass because the test gave the spare a warm copy, and the known issue was deleted. A spare with no copy still gets no work applied in 100 s | That case is an expected failure and a known issue again. The test with a copy stays |
| `Joining.ASiteJoinsWholeWhileRoundsGoOn` | Its new range allowed a buffer that was torn between rounds | All values must be equal |

### Weaker, and left so

| Check | Why |
|---|---|
| `test_a_restarted_hub_that_is_behind_takes_back_none_of_a_sites_counts` allows one reset for each refused update | It was changed after it failed on a starved host. The manual does say that a refusal gives a site the run's buffers, so the old test asked too much. The new one accepted any values, and now requires an earlier snapshot. The first refusal must be for staleness, as it was in that failure's log |
| `Joining.ASiteJoinsWholeWhileRoundsGoOn` has a range in place of a value | The round of the join isn't known. `Training.ASiteThatJoinsBeforeALeaversVersionIsAdoptedGetsTheLeaversBuffers` is exact |
| The test of a herd checks only the oldest connection | The first form checked all of them, but could not fail. The oldest is the one that was pushed out |
| New faults and messages give the simulator's seeds other draws | One mutant that a single seed caught is now caught by a unit test alone. [The others](#the-simulators-mutants) were run again |

### As strict

| Check | Reading |
|---|---|
| The simulator's copy of a ledger stops at the holder's first gap | It was changed after two seeds broke P1. The model was wrong: `LedgerCopy` appends only entries that chain, and opens no copy that lacks a chapter. The seeds and the check are the same |
| Buffers in the audit, the simulator, tests/region and tests/stripe | The contract changed, and every applied snapshot must now count. The audit skips fewer versions, and two waits that hid bugs are gone |
| `--kind life` skips one check during a whole shift, and its links bear 15 s of silence | As the product's do. Both rewritten mutants are caught in the first 62 seeds, one by that very check |
| The simulator excuses an entry that a snapshot skipped | P1 now counts only disks with no gap, and each snapshot must equal a full replay's |
| Tests of spares delete the warm copies | That keeps the cases that they were written for |
| A start reads part of a long ledger, a short run's export, a lossy path, and the noise of many runs | Stricter: three expected failures now pass, and a limit went from 1.0 to 0.7 |
| Full feedback must ring when 0.9 of the error is undone, and not 0.7 | That is only the control. Half feedback must pass at both |
| Counts of dials and of scrubbed entries, and the loads of stripes | Other numbers, still exact |
| Scripted sites keep an early call and report their resets, and scripted stripes take one order for a site | They follow the protocol. `Wire.AnUpdateOnTopOfARefusedOneIsRefusedUntilItsSiteIsReset` has the case with no reset |
| The lab keeps a slow reading of a link if it took under 2% of the time since the last | Such readings were dropped, so P8 sees more. A share can be 2% off between two of them |
| `vouch.pml`, the lab's takeover of 2 s, thinner uneven budgets, and samples in chaos | More states, less time or more load, with the same assertions |

### Holes in the checkers of P9

| Hole | Now |
|---|---|
| The simulator excused 7 places in every 100, which the operator might have barred, and took barred samples from the product's own state | It excuses only what a manifest barred. A new mutant fails 9 of 150 seeds |
| The simulator compared the ledger's done places with the model's only in finished passes | It compares their counts after every entry |
| The lab's checks passed if no site ever got a batch | A site must have one for half of its steps, unless it lacks no more than 100 |
| Neither limits recorded repeats, or waits for a batch | Open: only tests/data does, in virtual time. In four lab records, under 1% of the steps had no batch. Sites had none for 0.4 s just after a cut, and one had none for 3.1 s in chaos with a set of 104 samples. P9 lists no such wait |
| If `headwater data` fails at the end of a lab run, P9 is reported as not checked, and the run passes | Open. Only `test_checker.py` fails on such a note |

### Faults that were put in on purpose

Each fault went in alone, behind a switch in one build. The tests of its own part were run on it, and not the whole suite, so a slower test may also notice some.

| Part | Faults | Noticed | Those that weren't, and now have a test |
|---|---|---|---|
| The ledger's snapshots | 14 | 5 | A start forgets the layout, the data's positions, later constants or the count of fp32 tensors. A second skip forgets the first gap. A skip goes backwards, or takes a snapshot of another form. A stray chapter is read. A snapshot is saved before its chapters |
| Overlapping rounds | 15 | 7 | The hub or the site ignores that a model has 2 bits. A refusal outlives its session. A site that dials again overtakes its own update, or hears its past too early. The hub drops a rank's earlier refusal. An update on top of a refused one is held |
| A joining site's buffers | 5 | 3 | The older of two deltas in flight wins. A snapshot is added to the one that it overtook |
| The meter and good versions | 6 | 1 | A site with peers gets an only site's allowance. A region reports no silent site, or calls one silent too soon. Either of the two uses of the silent share is left out |
| Readiness, the size limit, dropped samples and shifts | 5 | 5 | |

The product passed every new test. One fault is still unnoticed: `Rounds::HandOn` without its check for two updates of one site. The check of their rounds seems to cover the same cases.

No new test was found that can't fail. The new sleeps pace a workload, and none waits for a result.

### The simulator's mutants

75 of the 85 were run, on the seeds of the suite. Seven others are judged by a test program, and three change a header. The lab's mutants were not run.
The simulator caught 71, but six of those only after seed 1,400 or by a single seed of 1,000. It is not known which of the other four it caught before this round.

| Mutant | The simulator | Now |
|---|---|---|
| `vote-against-a-promise` | Misses it in the suite's 3,000 seeds. Seed 3956 catches it, and only as a lack of progress | A new unit test catches it |
| `tenure-is-lost-with-the-process` | Didn't catch it in several minutes | A new unit test catches it |
| `vote-before-the-tenure-is-known` | Likewise | A unit test already caught it |
| `a-head-hands-in-work-under-another-incarnation-than-it-promised` | Likewise | `EarlyWork.IsDroppedIfItsIncarnationWentToAnotherProcess` catches it |

[The roll call](roll-call.md) drew all seeds anew, so 30 mutants were run again: those four, four new ones, and 22 others of agreement. The simulator missed `restarted-replies-count-in-full` in 3,000 seeds,
and `a-word-ends-the-rounds` in 100 s. Unit tests catch both. Seed 582 of the uneven stops showed [the slow stop](bugs/stop-over-thin-links.md) in a draft, and was marked as expected to fail for a while.

The search for the last one in the table found two seeds of `--kind sites --spares` that the sound build fails: [3444](bugs/replaced-head-begins-a-shift.md) and [697](bugs/ranks-hear-two-refusals.md).
Of its seeds 101 to 700, only 697 fails. Seeds 101 to 400 of `--kind data --spares` pass.

## The outside checker of release 0.3.0

A second reader found two of its changes too broad. Any overlap with a fault in several regions excuses a whole gap between versions. And a gap of 4 s between a site's updates counts as long work, where the product asks for 45 steps.

## After b81419c

A second reader found these checks weaker. Their repairs have had no second reading.

| Check | What it let through | Now |
|---|---|---|
| A lossy path gives way to a relay | 195 s to notice and 5 s a parcel, where it had 15 s and 1 s | `LossyPathTest` holds the old limits on a simulated clock. It feeds in the kernel's counters, and has no TCP. The test on real sockets stays beside it, with the loose limits |
| `dial_as` | Either of two answers | Only a site address's own, with its name |
| The lab's `slow_sites_kept` | Any site's absence, while its receipts spoke of a quarantine | Only a site that the scenario had broken is excused. A forged record shows it |
| The ledger's fuzzer | It never parsed an entry back | It compares `at` with the manifest, beside the bytes |
| The tests of splits | 600 s for a launch | 240 s again |
| The simulator's durability, under `--voters` only | A rebooted hub that once voted must hold what it had shown, and not every chosen entry | Strict again. Only a demoted hub that was vouched for is excused, as one with its stamp is |

## Made strict again after 0.3.0: the lab and the codecs

| Check | Was | Now |
|---|---|---|
| The lab's P9 | A run passed if `headwater data` failed at its end, and runs on several hosts never asked | Such a run fails, and hosts ask |
| The lab's repeats | Any number passed, if the ledger had them | Each needs a cut or a silent member between its step and its version, or one that had yet to recover. The simulator still allows any recorded repeat |
| The lab's marks under a lossy codec | An update that was lost from most deltas raised their scatter, and so the slack | All of a region's marks are also judged together. A loss grows with their number, and noise with its root. The test loses every second update: in its 20 s at 1.2 bits, one from each delta stood out only on a quiet machine. The bound on a version's noise is unchanged, since it is what the codecs state |
| `test_a_reboot_takes_nothing_of_an_applied_delta` | 30%, since its noise grew with the steps that the machine managed | 5%, with one noisy step for each version |
| Tests that predict weights | Nearly all have plain averaging, 32 bits, one voter and S = 30 | They stay. One more has no settings at all, three voters and a clean stop, and finds each of 24 steps in the export to 2%. On 0.3.0 it found 0.13 to 0.20 of the last twelve |

The lossy audit still sees only each delta's last round, and no test requires a site's last rounding.

## The age that a head expects

`WorkAgesSoonerWhereDeltasAreJudgedLate` required [the discount of fresh work](bugs/fresh-work-is-discounted.md). The same discount is now required behind three unjudged deltas, and none after a late verdict.
Four other `OpenDeltaTest`s counted on one version of lag with no delta in flight. Their work is now one version older, and their shares are unchanged.

## The closing's carry

| Check | Before | Now |
|---|---|---|
| The simulator's closing version | Its carry had to be the look-ahead | It may be [less](bugs/closing-amplifies-last-noise.md), and the version must hold every earlier step at least once |
| The look-ahead of a user's momentum, in four tests of `OuterRuleTest` and `UpdateRuleTest` | They required [the short look, and a closing that keeps M](bugs/users-momentum-keeps-last-steps.md) | They require the new look. The old results are still required of a rule from 0.3.0 |
| `ARuleThatStaysIsNoChange*` | A closing rule also stood in as a wanted one, which it never is | It is only a last one |
| `test_a_new_rule_pays_out_what_a_users_momentum_holds` | It stopped the hub, whose closing now empties M | It kills the hub |
| `test_a_backup_waits_until_a_damaged_entry_is_mended` | Its drain now lists the kept versions, which left a sound copy of the chapter in memory | The run keeps no versions |

## Two expected failures at a border

Both stopped showing their bugs when timings shifted, though the bugs are open.

- `Outage.KnownBugOneOfAFewLongVersionsEndsWithNoGain` had [a cut at the border of being long](bugs/short-outage-is-late-work.md). A leader's test that is always under the border takes its place, and a longer cut is an ordinary test.
- `LateRegion.KnownBugDoesNotFallBack*` had one heal of 3 s. It now asks the same of heals of 4 and 7 s too.

## A second reading after 0.3.0

A second reader found these checks weaker than at f12d6084, or unsure. The repairs have had no second reading.

| Check | What was wrong | Now |
|---|---|---|
| Seed 582 of the uneven stops | It became an expected failure, with no account of its trace | That shows [the known slow stop](bugs/stop-over-thin-links.md). The mark was already out of date when it landed, and is gone |
| The jury, for a wrong sign from step 0 and for a flipped region | Both catches were deleted | Each is an expected failure with a flat loss, and a known issue |
| Gradients that are kept across a `break` | The test required repeats, of a loop that trained each sample once in 0.3.0 | The ledger must still list any repeat. Training each sample once is an expected failure, and a known issue |
| The simulator's bound for a hub that never voted | An operator's word excused it, even if the hub refused the word, and a restart forgot it | The old bound is back, beside the new one for demoted hubs |
| A formatted majority begins no second history | Equal sizes also held if the old hub had lost its ledger | A formatted hub's ledger must be empty before the old hub returns, and the old hub must keep every digest |
| A site with hundreds of sets | Only an overload dropped the connection, so a quick hub could make the expected failure pass | The hub is also paused while the site reopens a set up to 10,000 times. With 100 sets, which didn't overflow by themselves, that took 1,440 |
| The default rule's carry | Any value passed | It must equal the change of the look-ahead, as in the simulator |
| A rebooted survivor gives a backup | It vouched first, which is no longer needed | It doesn't vouch, and also covers a hub without a vote |
| The simulator's bare hub drops a wish for other voters after 5 s | That came after [14 seeds had failed](bugs/open-change-undoes-takeovers.md), and the code named no reason | Unchanged. It mirrors `VoterDesk::kWishLasts`, which is 2 s. `promote` and `demote` ask again until `--wait-s` is up, so what those seeds showed can still happen, and has its own expected failure |

**Still open.** At 1.2 bits, the lab's marks can miss one update that is lost from every delta of a short run.

## Who holds a given model

`ModelFeed.AfterARestartOnlyRanksWithoutTheGivenModelFetchIt` tested a rule that has [moved from the head to the stripes](kept-rounds.md).
`ModelTrail`'s test of the same name has the same five ranks and the same answers, and `Shifts.*` count the real bytes.
A new test that sites like the donor go first [required a bug](bugs/slow-returner-blocks-other-sites.md). Its successor requires that neither kind of site waits for the other.

## Wrong signs

The jury's tests gave a flipped site a scripted loss, which a sound site with drifting data can have too. [A trial](sign-trials.md) needs a loss that follows the weights.

| Before | Now |
|---|---|
| Six `Jury` tests of flips, found within 24 to 60 steps, and four expected failures | `SignTrial.*Flip*`, on sites that really train. They allow 120 steps or more, since three trials take longer. The site without a loss and the two with a flat loss are still expected failures. A second reader found those two missing, with a slow site's release and a flip after a blend. All four are back |
| A loss that jumps and goes on up is a fault | It is none |
| A flipped region is released if its loss doesn't fall | Gone with that rule. Such a region isn't quarantined |
| `test_a_flipped_region_is_found_by_the_other_regions_work` raised its loss until it was refused | Its loss is a function of its weights. It alone has a `max_staleness` of 100, since its versions of a step or two cut trials short. Without that, the plain rule's flip wasn't found in 90 s, which is now a known issue |
| The peers' loss climbed by 0.3, and later by 0.1 | Both run |
| A next phase had to count from its idle peers' first missed round | From the third, since they may only be late. The test also demands that 4 times the peak stays limited. Its phases have 40 rounds, as before, and 80 |

## Four tests that fixes outdated

| Test | What was wrong | Now |
|---|---|---|
| A hub that loses a worker needs no whole model | This expected failure required that no site is asked at all, so it still failed once only the lost stripe was asked for | Deleted. `test_only_the_stripe_of_a_lost_machine_moves_between_a_site_and_its_hub` counts the bytes |
| One region exports the sum of its steps | It required a running mean, and failed in 6 of 24 runs on two crowded cores. There the outage's version was the last with work, so the run had no mean | The ledger says whether `drain` must name a mean, or must not |
| A site's groups have the job's timeout | It required [the floor that was the bug](bugs/hung-rank-holds-the-others.md) | It requires the job's timeout |
| Readers past the limit are turned away | It counted to 128 connections | It counts to 256, and requires the error's cause and the operator's way in |

## Expected failures of leases and limits that became tests

| Test | What changed with its fix | Now |
|---|---|---|
| A stream's region in a short cut | The cut came only after some files had ended | A second reader found that weaker. The old case is back, beside the new one |
| A crashing hub, and a half-connected site | The pass only had to be over | It must be done again |
| A site with hundreds of sets | It no longer trained on the mixture | The test with 2,000 steps is back, beside the one with a paused hub |
| Reports with 50,000 bars | It was deleted | It is back, with an eighth of its old bound |
| Finished sets stay in every claim | It required a claim with only the open set | Claims list only changes. After 4,096 finished sets, the claim must be empty |

## Three checks that a second reader found weaker, and one that was split

| Check | What had changed | Now |
|---|---|---|
| An outage of a few long versions | The cut went from 10 s to 13 s | `OutageOfAFewLongVersions` cuts for 9.5, 10, 10.5, 11 and 12 s, with the old limit, beside the cut of 13 s. All five pass, so none is marked. But they are [at a border](bugs/short-outage-is-late-work.md), and 10 s failed in an earlier build. That bug stays open, with the leader's test as its expected failure |
| A removed hub blames no rival | Its cut of 15 s became a pause | `Removals.*` runs both, and both pass |
| The simulator's closing carry | It could be anything under the look-ahead, with no lower bound if M held no step | After a rule with no momentum it is exact again, and after a user's momentum it may fall short only by rounding. After the default rule it must reach the least carry that holds every step once, plus the part of the rest that the drift keeps |
| K8's `test_a_cut_off_hub_refuses_a_disk_of_an_earlier_start_with_the_same_file` | It was split into `disk` and `machine`, and creates the `formatted` folder, as the package does | An old disk must be refused. A machine whose mark is restored too is still an expected failure. Neither case runs without that folder |

After the default rule, the carry is still a range, which ends at the look-ahead. A leader reads only some of the earlier rules, and may carry more for the others.
Of 93 such closings in `history_test` and the simulator, 85 were within 0.0005 of the lower bound, and the furthest was 0.037 above it. The drift raised that bound by over 0.01 in only two.

## Noise that is a fault is now uneven

| Check | What changed | Why it is as strict |
|---|---|---|
| `Jury.*`, and `test_broken_sites.py` | Every site's noise is now larger in some rows than in others, as in real gradients. No expectation, length or seed changed | Even noise is what [a sound site adds for privacy](bugs/privacy-noise-is-quarantined.md), so the tests demanded its quarantine. The sound sites are uneven too, so the new condition spares none of them. The old fault is an expected failure |
| The same | A site's noise has grain while the site has the common signal | [A sound site under Muon](bugs/muon-is-taken-for-noise.md) sends what the old fault did. Sound sites that turn to other data lose their grain too, so they gain nothing. The old fault is an expected failure |
| `SizeLimit.NorDoesItInTheLongWorkOfOneMemberAlone`, and its Python twin | They no longer demand a limit while no peer is back at a restarted hub | They are weaker, since [that limit struck sound sites](bugs/wrong-rate-hides-in-an-outage.md). The case is an expected failure |

## Drains in the ledger

[Only `resume` ends a drain](bugs/drain-ends-without-resume.md), so the tests that pinned the old rule now pin the new one.

| Check | Change |
|---|---|
| `test_a_stop_ends_a_drain_also_while_the_head_waits_for_a_stripe` | Demands the opposite, under the name `test_a_drain_outlasts_a_stop_while_the_head_waits_for_a_stripe` |
| `test_a_drain_outlasts_crashes_and_resume_says_so` | `resume` now succeeds while a hub is down, and that hub must train when it returns |
| `test_a_drain_names_a_dead_regions_last_work_and_fails_for_a_live_one_out_of_reach` | A hub that the command can't reach is now drained through the ledger. So the command must succeed, and that hub must be at rest. `test_a_drain_fails_while_a_hub_out_of_its_reach_has_work` has the refusal |
| `test_no_command_takes_another_hub_at_the_same_address_for_the_named_one` | `resume` succeeds, since the named hub does resume. The test now also checks that hub, and the other after each command |
| Tests and `tests/package/guest.sh` that start a drained run and expect versions | Run `resume` first |
| `test_a_restarted_hub_is_not_at_rest_before_its_earlier_work_is_judged` | Cuts its hub off, where it killed the other voters, since a drain needs a majority |
| The drains of `--kind life`, and the mutant `a-spare-keeps-its-drain` | Deleted with the file that they checked. `Drains.NoFaultEndsOne` checks the ledger's drains |

## Tests of the clients that changed with a fix

| Test | Before | Now |
|---|---|---|
| A step that the scaler skips | The batch that always overflows was tried exactly twice | Exactly three times, since [two tries failed sound batches](bugs/scaler-fails-a-sound-batch.md) |
| Copies of a stream with unrelated names | An expected failure, which required one numbering | The second copy must be refused. With a named set, that is still expected to fail |
| A float64 buffer beyond fp32 | An expected failure, which required only another error | The largest values must train and be exported. 1e300 is expected to fail |
| A bar on an open file | An expected failure, which waited for the pass to be done while the file was open | The endless file must end, the next must be trained, and the pass must be done, for both kinds of bar |

## Commands that ask any hub

| Check | Change | Why it is as strict |
|---|---|---|
| `test_status_does_not_count_a_voter_that_is_cut_off` | It became a part of `test_a_hub_that_missed_a_change_of_voters_does_not_name_them` | That cuts the same links, and also wants the warning of a bare majority |
| `test_members_until_a_time_includes_the_run_that_was_backed_up` | It was expected to fail, and asked for the old tokens from a backup of 0.3.0, which has no time. Two tests replace it | A new backup must give the same table as with no `--until`. The old backup must give a refusal, and never zero |

## Paced backups and exports

| Check | Change |
|---|---|
| `test_a_backup_to_a_bucket_stays_within_the_budget` | Waits 300 s for the command, since a paced upload of a small part takes twice as long. The values and the limit are the same |
| `test_an_export_that_names_a_far_region_keeps_to_its_budget` | A smaller model, since the export now takes its time. It must succeed, and keep to a quarter of the budget, where a refusal or the whole budget passed before |
| `test_an_export_from_another_regions_hub_keeps_to_its_budget` | Its last export has `--local`, or it would take nine minutes |
## The rest of the checks that were loosened before 0.3.0

| Check | Was | Now |
|---|---|---|
| The simulator's closing carry, after the default rule | Anything from the least carry up to the look-ahead | Exact to 0.0001, unless M holds steps of a user's rule, or of more versions than a leader reads. The lower bound no longer widens for faded steps |
| A pass ends though no fault heals | 7,200 virtual seconds | 1,800 again. The slowest of the 200 seeds needs 1,004 |
| A ballot waits for a slow voter | The fsync went from 20 s to 10 s | Both run. An entry takes five fsyncs, so three entries at 20 s never fitted the five minutes. That case has 15. Its entries take 180 s each, and 50 s at an fsync of 10 s |
| A region after a short cut | Its expected failure was deleted | It is back, and still fails |
| A region that misses a short heal | The expected failure had lost the heals of 5 and 6 s | It has them again |
| A restarted hub takes back no counts | One reset for each refused update | A second case allows none. Its `max_staleness` of 200 rules out a refusal |
| `status` names a removed region | It asked one hub | It asks each hub, and then whichever the command picks |
| `test_exactly_once.py` | It failed on a slow machine | It covers all work again. Without a lossy codec, or on a quick machine, it is as it first was. Otherwise [the cut's work is forged at its size before the discount](unsteady-tests.md#the-marks-of-discounted-work) |

These stay as they are.

| Check | Why |
|---|---|
| The count of voters in another region's `status` has 10 s | That region hears of the fault a moment after the hub itself |
| An outage's progress with S = 4 | Whether a stop ages the work past 4 is a matter of timing. With S = 2 it always does, and `test_a_clean_restart_of_all_hubs_discounts_no_work` is expected to fail. It reads the receipts, since the old bound on the export might pass by chance there |
| The splits wait for the closing version | Two runs can be compared only if they have the same versions |
| The lab's T + 1 s, its thin regions and its bound on a share | The lab sees a round only when a site does. The audit has T and the shares exactly, and work that a thin link loses is a known issue |
| `--uneven` waits 270 or 900 s | A majority that needs a thin voter is a known issue |
| The outages of 9.5 to 12 s | They run in virtual time, so only a change to the hubs can flip one. All 61 cuts from 8 to 14 s end with no gain in this build |
## A relay's longer route

`OutboxTest.OneMoreRelayIsTakenToGetRoundAThinOne` required the thin relay if the wide route had two relays more, which [was the bug](bugs/thin-relay-beats-wide-chain.md).
As `MoreRelaysAreTakenToGetRoundAThinOne`, it requires the wide route there, and the thin relay if the longer route leads back to it.

### All of the simulator's mutants

All 96 were run at ddc60cb1, each on the suite's own seeds or by the test program that it names. 91 were caught. Two of those came late: at seed 2,057 of 3,000, and at 178 of 300.

| Mutant | Why it survived | Now |
|---|---|---|
| `an-outage-pays-out-twice` | A later step sets the carry anew, so the mutant changed nothing | It doubles the final carry. Seed 1 catches it |
| `checkpoint-without-momentum` | The check for flipped bits turns the wrong copy down, and the checkpoint is replayed from disk | The momentum is lost when a checkpoint is loaded. Seed 1 catches it |
| `a-kept-model-may-be-of-any-history` | The stripe took the wrong model, but the head then saw a wrong digest and rebuilt. The test watched only the head | The test also watches the stripe |
| `keep-a-superseded-epoch` | The simulator misses it in 3,000 seeds | `Recovery.EachNewDiskAnnouncesALaterEpoch` catches it |
| `a-rival-stops-when-a-head-recovers` | Not known | `Restarts.ASpareServesNoVersionFromBeforeItsGrant` catches it |

The first two and the last were stopped after 80 to 150 s of a core, before the suite's last seed. The causes of the first two are from reading.
## Tests that changed with the longer look under a rate alone

| Test | Before | Now |
|---|---|---|
| A new rule pays out a user's momentum | The last version had to have a momentum | The last before the closing must, since a closing now clears it |
| A rule that stays is no change | A rate alone had no carry | It must have just the carry that keeps the prediction still |

### The lab's mutants

All 13 were run at b762865e, and nine were caught. The other four had decayed unnoticed, since the suite checks only that a patch applies. All four are caught now.

| Mutant | What was wrong | Now |
|---|---|---|
| `apply-twice`, with either codec, and `drop-a-delta` | They no longer compiled | They draw the faulty mixes at random, as often as before |
| `serve-an-older-version` | A cut-off hub with an empty disk now admits nobody, so the run never reached the fault | The hub returns on an old disk |

The expected failure for [a narrow count](bugs/int64-count-is-rounded.md) had been deleted with the shared buffers. It is back, with a known issue.

## The chart

| Check | Change |
|---|---|
| `test_the_sites_of_a_removed_region_are_told` | Renders through a stand-in for Kubernetes, as `helm upgrade` does, and also checks the second upgrade. It waits 120 s for the site, where the expected failure waited 10 s |
| The pods of `tests/package/pods.py` | Listen on `[::]` as rendered, and no longer on loopback alone |

## Repairs after a second reading

| Test | What the reader found | Now |
|---|---|---|
| A spare mends its copy | Its expected failure was deleted with the fix, and no test needed the keeper to scrub | It is back, as an ordinary test |
| A loader that the loop has left | It lost the case of a site that goes on with its own data, when that part of the fix was undone | That case is an expected failure |
| A burst of models | Sanitized builds had ten times the time | The old limit is back. The test [now takes 3 s there](bugs/burst-test-is-slow-under-asan.md) |
| The marks of tokyo's cut | Any number of its deltas could be left out | Only one unbroken run of them |
| `status` with a cut-off voter | It asked 5 times, where it had asked 10 | 10 |
| A batch's tries in every pass | It used up two of three tries | All three |

## A preempted job that ran on

`test_a_preempted_job_runs_again_and_ends_once_it_has_finished` failed once, at a load of 190. The job was queued again as it should be, but its second run didn't end, as if the first had saved nothing.
The job's log was lost. Slurm signals every process of a step, so it may have ended the `touch` that the job's trap began. The trap now writes the file with no process of its own, and the checks are unchanged. That cause is a guess.
## The fixtures of format 5

`format-5` and `backup-5` are of an unreleased format, and were last written by the programs of 2406a822. So their digests have changed. `format-5-spare` has a spare's disk in the midst of a takeover.
Together they have every field that format 5 added but `DataDone.earlier`, which four kinds of stream failed to bring about.

## Outside scripts that the chart's fixes outdated

Six outside scripts stand in for Kubernetes, and give each pod its own port by rewriting `0.0.0.0:7300`. The chart now renders `[::]:7300`, so they need that text instead.
One also needs `leaving={lima}`, since it renders the chart with no cluster to look up. Someone who didn't write those two changes read them: no check differs. A real `helm upgrade` has never done that lookup.

## Weaker after the last repairs of limits and caps

| Check | What changed | State |
|---|---|---|
| A cap holds at any pace | Its first update went from 1 s to 2 s, so that no later one claims a longer time | Strict again: it starts with 1 s, and passes. Its updates, and those of the test of a cap after an outage, now also tell their true time, as real ones do |
| A wrong rate in an outage | The peers now return first, and any limited receipt passes | Strict again: the long update itself must be limited. The old form, whose site returns alone, is back on real hubs as an expected failure |
| Two outside scripts with a noisy site | Their noise is even, which [is no longer quarantined](sign-trials.md) | They fail as written. Copies with uneven noise pass, but aren't as strict. `Jury.KnownBugANoisySiteIsFoundThoughAllNoiseIsWhite` and the test after it have the old noise at every site |
| An outside script on a backup's sites | Its rig now runs `init --from-backup` before it edits the cluster file | As strict, by a second reader |

## Two tests with a race of their own

| Test | Why it failed once | Now |
|---|---|---|
| A run on six hosts | The marks had to judge every delta. One held only the update of a site that the test killed before its receipt, so no record says what it should hold | Every delta with a receipt must be judged. One may have none, and it must be of that site's region, in its hub's first incarnation. That is looser by one delta. A first form allowed two anywhere, and a second reader refused it |
| A drain fails while a hub out of its reach has work | It lowered the budgets while a version was on its way. By the hubs' logs, the drain then likely named a hub that lacked that version, and not the one out of reach | It drains before it lowers the budgets, and resumes. The check is unchanged |

## The lossy path has its 15 s again

`MeshTest.APathThatLosesAQuarterOfItsPacketsGivesWayToARelay` had 195 s to notice the path. With the old 15 s it failed 2 of 200 runs, through [a bug in the product](bugs/burst-of-loss-condemns-a-path.md).
With that mended, the relay took over within 6.3 s in all of 600 runs, 50 at a time on one core. So the limit is 15 s again.

A relayed parcel keeps its 5 s, where it first had 1 s. Its route is checked by itself, so that time measures only the machine: the slowest in such runs took a second. `LossyPathTest` holds the 1 s in virtual time.

## A sketch of versions without momentum

The simulator allows a sketch the error of S + 1 versions' moves, and took a move from the momentum alone. After two versions without momentum it so allowed no error at all.
Hubs have gone by the version's own move there since a74b3de3. `--kind stripes --spares --seeds 810052` showed the gap: the error was 0.61, and one version had moved 1.87.
The check now takes such a version's move from its own calculation of the weights. Buffers must still be exact, and the bound is the same for all other versions.

## A reading of the last fixes

A second reader read every change to a test since 3180de6e. These were not recorded elsewhere on this page.

| Check | Change | Reading |
|---|---|---|
| UBSan on `block_codec.cc` | It has no checks of null, object size and pointer overflow, and is now optimized. ASan stays | Weaker. In return, the test of a burst of models keeps its time limit. The codec's own tests have since got the three checks back |
| `Shifts`' check of one model | It waits until each rank has the bits, where it [read them at once](unsteady-tests.md#three-runs-of-one-commit) | The same bits, with looser timing. Accepted |
| Two tests that remove a region with no hub up | They pass `--has-no-vote`, which the command now needs | As strict |
| The removal of a first voter with no hub up | It is still refused, now as "can't tell". With `--has-no-vote` it goes through | Follows the fix. The test names the new words |
| The note on a backup without revocations | It must now be absent for a backup of this release | Follows the fix |
| Expected failures of a cap, a single pass, a warm-up, a named stream and a damaged entry | They are ordinary tests | As strict, or stricter |
| `backup --every` at a hub with a damaged entry | It had to log the damage, and write a backup once the others were back. It must now write one at once, and another after their return | The fix outdated it, and it failed in CI. A backup no longer meets that damage, so nothing now tests that a hub calls it passing |
| The search in zipped sets, over drawn loops | It came and went with [a fix that was undone](bugs/search-never-ends-in-zipped-sets.md) | An expected failure shows the cause |

Some outside scripts have copies that follow a break in the changelog, such as `resume` after a drain. Someone who didn't write those edits read them. One copy asks the opposite of its original, since a drain now outlasts a stop.
The copy of the script for [a hub of another history](bugs/other-history-outlives-its-voters.md) passes though that bug is open, so it has likely lost its trigger.

## After 0.4.0

A second reader read the changed assertions of the fixes' tests. About 190 tests went or were renamed, most of them with the guesses, the size limit and `format`. Those were not all read one by one.

| Check | Change | Reading |
|---|---|---|
| A disk from before `format --again` | `trust_test` lost the assertion, and two tests of real hubs went | It hid [a weaker P4](starts.md#starts-of-earlier-releases). The refusal and its checks are back, but a spare's is an expected failure |
| The drawn pipelines of `test_tickets.py` | A failed sample was exempt from both counts, so failing all of them passed | Tightened. No sample may fail |
| Two tests of loaders | They allowed repeats, one of them any number | Tightened. The ledger must list each repeat of that very sample, and there are at most four. 0.4.0 allowed none, but could lose samples |
| P2, for a rank's fate | The promise got an exception, while its test stayed an expected failure | Undone. It is [an open bug](bugs/ranks-hear-different-fates.md) |
| `test_unreported_decay_acts_once` | Deleted, since array loops must state their decay | A PyTorch loop's decay by hand has a test of its error, and of the model that the advice gives |
| A round's decay in `round_steps_test` | It expects the decay to take from the updates too | As strict. It follows [a fix](decay-is-declared.md#the-decay-takes-from-the-work-too) |
| A restarted hub that is behind, with the default `max_staleness` | Before its last step it now waits for an applied update from after the last restart | The test was wrong. A hub that took 35 versions to start made the open work stale, and `leave` rightly failed. With such a start forced, it failed four times of four. Its assertions are the same |
| An only site's jump in tokens | A jump of 16 times must now be believed, where 0.4.0 held it | Weaker. The manual has the cost |
| A site that counts each token eight times | It lost its mark of a known bug by adding `--sample-tokens=25` | Weaker than it looks: it says nothing of default settings |
| The size limit's tests of the weigher, the screen and suspects | Deleted with it. The recipe's tests replace them | Weaker for a wrong rate under four times the peak, and for a wrong first site |
| The audit's sites and most tests' loops | They state no largest step, as `inf` | Their marks are no real steps. So only the recipe's own tests meet that bound |
| The lab's `repeats_have_a_cause` | Work that counts for under a half is a cause too | Follows the design, which deals such samples again |
| A loss near zero | The test leaves out the level 0.3, where 15 of 2,000 looks were in doubt | Weaker than its name. [The page on a run's health](run-health.md) says so |
