# Bugs

One page for each bug: who found it, how it showed, its cause, its fix and its test, with the attempts that failed.
[The known issues](../../README.md#known-issues) list those that are open.

- [With Accelerate and DeepSpeed, a schedule ran once for each rank](accelerate-deepspeed-schedule-runs-fast.md)
- [Under Accelerate, a loader that drew on two sets trained a batch twice at each break, with no record](accelerate-holds-one-batch-in-all.md)
- [Accelerate read a stream ahead unnoticed](accelerate-reads-a-stream-ahead.md)
- [The counter of acknowledged tokens fell while a hub recovered](acknowledged-tokens-start-again.md)
- [A machine that was never formatted admitted no site after a reboot in a cut](added-region-keeps-no-note.md)
- [After an edit on one rank, the others' advice named no parameter](advice-names-no-parameter.md)
- [The load that `export` advised took nothing from a folder](advised-load-matches-no-name.md)
- [Alerts lost sight of a peer once its credential had expired](alerts-lose-an-expired-peer.md)
- [The audit's checker missed a planted lie on starved cores (open)](audit-fails-on-starved-cores.md)
- [A run from a backup admitted a site with any run's checkpoint](backup-admits-any-checkpoint.md)
- [A run from a backup had no quarantines, and couldn't be given them](backup-forgets-quarantines.md)
- [A backup named the run's first voters](backup-forgets-the-voters.md)
- [`backup --version` at a cut-off hub lacked confirmed bars and quarantines](backup-of-a-version-misses-bars.md)
- [A backup held the cluster file of the machine that made it](backup-takes-a-stale-cluster-file.md)
- [A backup took the model's files from the command's own folder](backup-trusts-its-own-folder.md)
- [One bad handshake ended a running site](bad-handshake-ends-site.md)
- [A site exits with 1 if its last update is the last try of a bad sample](bad-last-sample-fails-the-site.md)
- [An Offer that the hub called a violation was made again for ever](bad-offer-is-retried-for-ever.md)
- [A bar didn't end a file that a site had open](bar-misses-an-open-file.md)
- [Samples that were barred by index could count as skipped, against the manual](barred-samples-count-as-skipped.md)
- [A Trainer's stream that was mapped in batches lost the last rows of each file](batched-map-loses-tails.md)
- [A Trainer whose stream made its own batches died with a TypeError](batched-stream-crashes-a-trainer.md)
- [The adaptive beat slowed at a constant learning rate](beat-slows-at-a-constant-rate.md)
- [`begin` started the run over, and the spares' copies were overwritten](begin-overwrites-the-last-copy.md)
- [A mistaken `headwater begin` started a second history](begin-starts-a-second-history.md)
- [With bf16 parameters, weight decay made the weights grow](bf16-decay-grows-weights.md)
- [A sound site that blended in new data was quarantined](blend-is-taken-for-a-wrong-sign.md)
- [A stripe that caught up on borrowed budget looked like overspending](borrowed-budget-looks-overspent.md)
- [A `break` lost a batch if the next step was on another set](break-before-another-set.md)
- [Broken sites slow the stand-in (open for corrupt gradients)](broken-sites-slow-the-main-job.md)
- [A backup to a bucket left the region in bursts (partly open)](bucket-backup-bursts.md)
- [A buffer that went back to its first infinity was exported with an old value](buffer-back-at-infinity.md)
- [Buffers left the values that sites gave them](buffers-add-up.md)
- [One burst of loss made a sound path count as lossy](burst-of-loss-condemns-a-path.md)
- [`make sanitize` failed a test that is slow under ASan](burst-test-is-slow-under-asan.md)
- [A busy hub kept a silent site for longer than T](busy-hub-keeps-a-silent-site.md)
- [A Slurm job that was still busy at its time limit never ran again](busy-job-is-not-queued-again.md)
- [A busy rank handed nothing in if an optimizer had sat out the last step](busy-rank-mid-step.md)
- [A last edit went into the model for only one rank's values](busy-rank-sends-half-an-edit.md)
- [The Trainer's callback ignored `unit`](callback-ignores-unit.md)
- [A site at half of its cap lost the tokens of an outage](cap-eats-an-outage.md)
- [A cap let too much through, and could outlast `uncap`](caps-are-inexact.md)
- [A cast after `join` cancelled the others' work](cast-after-join.md)
- [`catch_up` can take back the loop's own cut of the rate](catch-up-undoes-a-cut.md)
- [A hub that had caught up with an idle run went on giving sites the sketch](caught-up-hub-keeps-its-sketch.md)
- [A change that all regions made was taken for a bad region](change-by-all-is-limited.md)
- [A change of voters made a whole disk count as empty](change-names-a-former-spare.md)
- [A wide buffer kept only 24 bits of its distance from its first value](changed-buffer-is-rounded.md)
- [Chaos seeds starved each other, and reported broken promises](chaos-seeds-starve-each-other.md)
- [Pods with IPv6 addresses listened only on IPv4](chart-listens-on-ipv4-only.md)
- [Under the chart, the sites of a removed region were never told](chart-never-tells-removed-sites.md)
- [After `uncap` and an upgrade, no pod could start](chart-spoils-caps.md)
- [The simulator called a true verdict false](checker-misses-a-last-entry.md)
- [A distributed checkpoint's load was undone in a new run](checkpoint-load-in-new-run.md)
- [A checkpoint starved a thin hub's sketch for good](checkpoint-starves-sketch.md)
- [Closing an old stream stopped the new one that had its open files](closed-stream-stops-its-heir.md)
- [Under `outer_rate` alone, an export held steps that nobody had made](closing-adds-steps-that-nobody-made.md)
- [Closing on the prediction exported a worse model than the sites had (partly open)](closing-amplifies-last-noise.md)
- [A closing version applied a residual of any age as fresh](closing-applies-ancient-work.md)
- [A run that went on applied its closing version again](closing-delta-counts-twice.md)
- [A command acted on another hub than the one that it named](command-reaches-wrong-hub.md)
- [Commands ignored `--timeout-s` while the hubs started](commands-do-not-wait.md)
- [Commands picked a hub that couldn't do what they asked](commands-pick-a-hub-in-doubt.md)
- [Commands took a hub of the old run for their own](commands-take-another-runs-hub.md)
- [Commands took one hub's view for the run's](commands-take-one-hubs-view.md)
- [The commands took an unreadable file for an absent one](commands-take-unreadable-for-absent.md)
- [An export lacked a quarter of its earliest steps](constants-revalue-work.md)
- [A NumPy line search in fp16 was stopped near convergence](converged-line-search-is-refused.md)
- [Members that shared a checkpoint drew the same random numbers](copied-checkpoint-same-batches.md)
- [Copies for a spare flooded a thin LAN, and the spare took healthy stripes](copies-flood-a-thin-lan.md)
- [A copy deleted the kept version that its holder was about to borrow](copy-drops-a-lacked-pin.md)
- [`verify --export` couldn't read a copy of any stripe but 0](copy-gives-no-export.md)
- [A float count that began at zero was refused as a mask](count-is-taken-for-a-mask.md)
- [A large buffer made a sketch's coarsest pass count as the version](counter-spoils-sketch.md)
- [In C++, `Leave` sent a load that followed a step at a rate of zero](cpp-leave-sends-a-load.md)
- [A C++ site's last steps were lost if one rank was late to `Leave`](cpp-rank-ends-late.md)
- [The crash of a drained hub changed a restored model](crash-closes-a-restore.md)
- [A hub's crash dropped what its codecs held back](crash-drops-residuals.md)
- [A hub that kept dying before it was ready fired no alert](crash-loop-fires-no-alert.md)
- [One hub's crash loop silenced the alert for no versions](crash-loop-pages-nobody.md)
- [A crashing hub that shortens a chain slowed versions](crash-loop-shortens-a-chain.md)
- [Credentials of 0.1.0 never expired](credentials-without-an-end.md)
- [A list of revocations with CRLF line ends was ignored](crlf-revoked-list-ignored.md)
- [A cut took back part of the other regions' applied work](cut-discounts-applied-work.md)
- [A cut-off hub that had rebooted admitted no newly started site (partly open)](cut-off-reboot-admits-no-site.md)
- [A cut-off hub that restarted could serve nothing until the cut ended](cut-off-restart-serves-nothing.md)
- [A hub that had lost its revocations obeyed a revoked operator](damaged-list-admits-revoked-operator.md)
- [Under release 5 of `datasets`, the run handed out no shuffled stream](datasets-5-shuffle-is-not-handed-out.md)
- [A site with weight decay was refused if its frozen tensors weren't the first site's](decay-counts-frozen-tensors.md)
- [Reported weight decay acted 4 to 5 times](decay-is-amplified.md)
- [Weight decay acted a third as much in an outage, and twice in a first delta](decay-misses-its-gain.md)
- [A DeepSpeed site that resumed after a rewind kept its old step](deepspeed-schedule-misses-rewind.md)
- [A site that flushes denormals was told to check its memory](denormals-pass-for-bad-memory.md)
- [Buffers had values that nobody wrote, after a large change](differences-round-buffers.md)
- [The third load of a distributed checkpoint ended the job](distributed-loads-end-the-job.md)
- [At 1.2 bits, the codec's noise stays in some exports (partly open)](dither-noise-stays.md)
- [A doubled slash in a bucket's path made `backup --every` upload copies without end](doubled-slash-fills-a-bucket.md)
- [A drain ended without `resume`](drain-ends-without-resume.md)
- [`drain` succeeded with receipted work unjudged](drain-leaves-receipts-pending.md)
- [`drain` waited for an idle hub that was cut off, and hid that it had drained a hub that was down](drain-misjudges-an-absent-hub.md)
- [A run that was started over began drained](drain-outlasts-starting-over.md)
- [The export of a long run held little of its last steps](drained-export-lacks-last-work.md)
- [A removed region came back with an older cluster file](dropped-region-table.md)
- [Steps that were dropped with a refused update were in no account](dropped-steps-are-in-no-account.md)
- [A model with dynamic RoPE was refused as another model after a long pass](dynamic-rope-is-refused.md)
- [One site's credential could make a stripe hold 8 GiB](early-chunks-fill-a-stripe.md)
- [A thread that took batches before the first step wasn't noticed](early-thread-is-not-noticed.md)
- [An early version that a silent site had ruined was called good](early-version-is-called-good.md)
- [A hub that warned as it started could crash](early-warning-crashes-hub.md)
- [A data folder that was emptied under a running hub was never refilled](emptied-disk-never-refills.md)
- [A head with an empty disk handed in a quarantined site's work](empty-disk-admits-quarantined-site.md)
- [An empty disk cleared an old one of doubt](empty-disk-vouches-for-old.md)
- [A machine with an empty disk was ready at once](empty-machine-is-ready.md)
- [One site's empty reads barred good files for all sites, for good](empty-reads-bar-files.md)
- [A stream's last files come again if the loop has turned to another set](ended-files-come-again.md)
- [A stream that had ended passed for one that the loop had left](ended-stream-passes-for-a-left-one.md)
- [The evaluator joined held-out rows into longer ones](evaluator-glues-rows.md)
- [A program that trained in a daemon thread crashed at its end](exit-beside-daemon-thread.md)
- [A program crashed at its exit while another thread's `Join` dialed](exit-crashes-while-join-waits.md)
- [`sys.exit` in the middle of a step handed that half in](exit-hands-in-half-a-step.md)
- [`export --version` failed for a version that a command had just named](export-asks-a-hub-that-is-behind.md)
- [An export used another region's hub, outside the WAN budget](export-crosses-the-wan-unbudgeted.md)
- [An export deleted another program's shards](export-deletes-other-shards.md)
- [An export left out a part of the tokenizer](export-drops-tokenizer-files.md)
- [A run from an export refused sites that froze other tensors (open for single files)](export-fixes-the-roles.md)
- [`export --parts` destroyed the earlier model, and saved no memory on frozen ones](export-in-parts.md)
- [An export into another run's folder kept that run's configuration](export-keeps-other-configuration.md)
- [An export lacks a module's extra state (open)](export-lacks-extra-state.md)
- [Exports silently lacked frozen tensors](export-lacks-frozen-tensors.md)
- [An export of torchtitan's Llama lost its q, k and v matrices](export-lacks-fused-matrices.md)
- [An export loaded in the first folder's type](export-loads-in-old-type.md)
- [After a leader's crash, an export didn't wait for the closing version](export-misses-closing-version.md)
- [A failed export left a folder that loaded as a mix of two models](export-mixes-two-runs.md)
- [The export of a run from the first release lacked its frozen tensors without a word](export-omits-late-frozen-tensors.md)
- [An export right after a hub's crash didn't wait for the closing version](export-outruns-a-crash.md)
- [An export rounded away the work of a site that trained in fp32](export-rounds-other-fp32.md)
- [An old backup that couldn't be deleted made `--every 1h` write a backup every 30 s](failed-delete-repeats-backups.md)
- [A batch whose read failed counted as trained](failed-read-counts-as-trained.md)
- [One failed `stat` made `backup` delete an earlier backup](failed-stat-deletes-a-backup.md)
- [A new leader let a limited region's delta in whole](failover-forgets-the-limit.md)
- [An applied update was reported as lost, after its hub forgot the session](false-fate-after-many-sessions.md)
- [An applied update was reported as lost, after a namesake had worked](false-fate-after-namesake.md)
- [A Trainer that ended with its passes warned that `max_steps` had ended it](false-warning-of-max-steps.md)
- [Replicas that were 2 s apart elected nobody](far-replicas-elect-nobody.md)
- [Long work was added to another model than its own (the rule's nature)](far-work-is-added-elsewhere.md)
- [In long versions a faster region has less say than its tokens (the rule's nature)](fast-region-has-less-say.md)
- [A fast site ended its schedule before the run did](fast-site-ends-early.md)
- [A fast torchtitan site couldn't start again](fast-titan-site-cannot-restart.md)
- [A fast Trainer read its stream again while rows were unread](fast-trainer-rereads-stream.md)
- [A fenced head could keep its counter](fenced-head-keeps-its-counter.md)
- [The ledger recorded no repeats for a stream](file-repeats-are-not-recorded.md)
- [A loss scaler's first overflows failed half of a small set](first-overflows-fail-sound-samples.md)
- [The last work was dropped if one rank took a minute to save](first-rank-ends-late.md)
- [A region's first site capped all other regions for a version](first-step-caps-other-regions.md)
- [A lost write of floats wasn't sent again, though a flag beside it was](flag-outlives-its-floats.md)
- [A float64 buffer of several writers left the values that they gave it](float64-buffer-leaves-its-values.md)
- [`ledger` and `members` answered from a cut-off hub without a word](follow-sticks-to-cut-off-hub.md)
- [A forked child never left the `with` block](forked-child-hangs.md)
- [Two old disks among five voters undid acknowledged versions](former-voters-fork-the-run.md)
- [An fp16 export had infinities](fp16-export-has-infinities.md)
- [An fp8 buffer of ones reached another site as 56](fp8-buffer-read-as-number.md)
- [The batch that Accelerate had read ahead counted as trained once its loader was freed](freed-loader-loses-a-batch.md)
- [After a burst of versions, fresh work was discounted](fresh-work-is-discounted.md)
- [A hub that was frozen or cut off confirmed work that no version could take](frozen-hub-confirms-stale-work.md)
- [A pipeline with a wholly frozen stage couldn't join](frozen-stage-cannot-join.md)
- [FSDP1 could not train with frozen weights, or without sharding](fsdp1-frozen-or-unsharded.md)
- [FTRL undid every merge, and wasn't refused](ftrl-undoes-merges.md)
- [A hub whose own payloads filled its disk never freed any](full-disk-never-prunes.md)
- [A site on a nearly full link never caught up](full-link-never-catches-up.md)
- [A spare with no room kept a stripe from the worker that had returned](full-spare-keeps-the-stripe.md)
- [`status` counted the vote of a hub whose worker's disk was full](full-worker-counts-as-vote.md)
- [FSDP's gathered weights kept their NaN after a reset in a wait](gathered-weights-outlive-a-reset.md)
- [With `per_step`, a `give_back` right after a dropped step was ignored](give-back-after-a-dropped-step.md)
- [`give_back` in a loop that accumulates made repeats with no record](give-back-hides-repeats.md)
- [A decay with another formula ruined the model, and nothing was refused](guessed-decay-ruins-the-run.md)
- [Guessing loads at NumPy and C++ sites lost honest work](guessed-loads.md)
- [A head that had handed over waited a minute and exited with 1](handed-over-head-waits-a-minute.md)
- [A machine that was stopped for service ended before its spare had the pins](handover-ends-before-pins.md)
- [Spares take over when the operator stops many machines (partly open)](handovers-at-a-planned-stop.md)
- [An optimizer that only measures from its first weights was refused](harmless-copies-are-refused.md)
- [A new head could serve an older version than the one that it replaced](head-serves-older-than-its-rival.md)
- [A voting head stood aside for a spare that couldn't recover](head-stands-aside-for-stuck-spare.md)
- [The Trainer's callback made a stream train on its validation rows](held-out-rows-are-trained.md)
- [A region with 30 times the rate was hardly limited](high-rate-region-is-not-limited.md)
- [`headwater history` ended a hub that had one rotten bit](history-meets-rot.md)
- [A restart or a takeover lost a version that a reader held (partly open)](hold-ends-with-its-hub.md)
- [A hook that cleared the gradients hid the weight decay](hook-hides-gradients.md)
- [After `join`, a copy of the model couldn't be compiled or scripted](hooks-break-copies.md)
- [A hub with a new disk gave up one checkpoint after another](hub-chases-checkpoints.md)
- [A hub that had begun to serve stopped again](hub-stops-serving.md)
- [A hub with a good link stayed a few versions behind for good](hub-trails-for-ever.md)
- [If one rank hung, the others waited 30 minutes](hung-rank-holds-the-others.md)
- [Fresh work was refused as stale after steps with no tokens](idle-steps-age-fresh-work.md)
- [Steps at a rate of zero made a quiet job's export worse](idle-steps-worsen-a-quiet-job.md)
- [A thin region lost its work if most of the model was idle (partly open)](idle-values-starve-the-sketch.md)
- [A buffer of type `kInt64` didn't come back exactly past 24 bits](int64-count-is-rounded.md)
- [A site's integer buffers and the run's could differ for good](integers-part-from-the-run.md)
- [`is_handed_in` was false for applied work](is-handed-in-is-false.md)
- [A loop that accumulated `next(iter(batches))` got one batch several times](iteration-for-each-batch-repeats-it.md)
- [Joining again in a new wrapper was refused](join-again-in-new-wrapper.md)
- [`Join` dialed for ever if a name wasn't UTF-8](join-hangs-on-bad-name.md)
- [`Join` waited for ever on one stalled connection](join-hangs-on-stalled-stripe.md)
- [An integer buffer that jumped up and down was exported stale](jumping-integer-is-exported-stale.md)
- [A killed backup's upload stayed in the bucket (partly open)](killed-upload-stays.md)
- [A hub that was behind spent its link on kept versions](laggard-fetches-history.md)
- [A large edit outside `editing` stops a sound job (a true limit)](large-clip-stops-a-job.md)
- [A hub on a thin link fetched a large entry again and again (partly open)](large-entry-is-fetched-many-times.md)
- [A large ledger entry was sent again and again on a thin link](large-entry-is-sent-again.md)
- [A finite float64 buffer above 3.4e38 kept a site out, as "not finite"](large-float64-buffer-is-called-nan.md)
- [A sound model with large weights had every delta refused](large-weights-are-refused.md)
- [An optimizer that scales its own rate gets less weight decay than alone](lars-gets-less-decay.md)
- [A pass whose last step had no tokens ended in an error](last-batch-without-tokens.md)
- [An edit after the last step was not sent](last-edit-is-not-sent.md)
- [An `editing` block put masked weights into the export](last-edit-unmasks-the-export.md)
- [The rounding of a leaving site's last update was never sent](last-rounding-is-not-sent.md)
- [An export lacked the buffers of the last site to leave](last-snapshot-is-left-out.md)
- [A buffer that was filled late was missing from the export, with no word](late-buffer-is-missing.md)
- [Thousands of late fingerprints stopped versions on thin links](late-fingerprints-stall-versions.md)
- [`init --from-backup` took the folder of a live run](late-from-backup-stops-hubs.md)
- [A frozen tensor that the first late fingerprints lacked was never compared](late-frozen-tensor-is-never-compared.md)
- [An export held another model's frozen tensors](late-init-from.md)
- [A region that joined a run from a backup late had lost its quarantines](late-region-loses-its-quarantines.md)
- [Applied deltas of a small or late region were missing from the model](late-region-work-is-off.md)
- [Heads handed over out of turn if their spares came up during the stop](late-spare-skips-the-turn.md)
- [A busy stripe missed a site's bytes, and the site was removed as silent](late-tick-misses-a-sites-bytes.md)
- [A late undo of a rewind kept the run's steps and tokens](late-undo-keeps-the-counts.md)
- [A delayed `unpin` or `release` undid a later `pin` or `quarantine`](late-wish-undoes-a-later-one.md)
- [With Megatron's layer-wise optimizer in fp32, ranks kept half of their own first weights](layerwise-ranks-keep-own-weights.md)
- [No versions came while the only working region was three hops from the leader](leader-too-far-from-work.md)
- [`leave` succeeded though the last step had been dropped with a load](leave-confirms-a-step-dropped-with-a-load.md)
- [`leave` confirmed steps that it had thrown away](leave-confirms-dropped-work.md)
- [A `leave` inside a step sent that step, but gave its batch back](leave-in-a-step-repeats-a-batch.md)
- [Ranks that left with unequal steps aborted their hub](leaving-ranks-abort-the-hub.md)
- [Open: a hub's memory and start grow with the ledger](ledger-grows-without-bound.md)
- [A loop that left an iteration lost samples, or repeated them](left-iteration-loses-samples.md)
- [A loader that the loop had left kept other sites waiting](left-loader-holds-the-pass.md)
- [`backup` and `export` never ended at a hub that was left out for its old cluster file](left-out-hub-hangs-backups.md)
- [A region that a new run left out kept its power there](left-out-region-keeps-its-power.md)
- [A new run silently started from an earlier run's weights](leftover-first-weights.md)
- [Lightning never trains a last batch that is alone in its epoch](lightning-leaves-the-last-batch.md)
- [With two loaders, Lightning made unrecorded repeats, or left a done batch untrained](lightning-miscounts-two-loaders.md)
- [A limit that outlasted its peers cut sound work](limit-outlasts-its-peers.md)
- [A limited site's last steps counted in full](limited-site-ends-last.md)
- [A NumPy line search and a loop of two optimizers were taken for each other](line-search-is-refused.md)
- [Links that fell to a small part of their budget stalled versions](link-falls-without-notice.md)
- [A region whose link can't carry a sketch loses its work](link-too-thin-for-a-sketch.md)
- [A returning head passed for the holder while it only listened](listening-head-passes-for-the-holder.md)
- [A load inside an optimizer's closure went out as work](load-in-closure-is-work.md)
- [`load_into` took a larger model that needed no gradients](load-into-takes-a-larger-model.md)
- [A load of a few rows went out as work](load-of-few-rows.md)
- [A step that was dropped for one rank's load still counted on the others](load-on-one-rank-drops-half-a-step.md)
- [A load rewound an integer buffer that the loop kept](load-rewinds-an-integer.md)
- [A NumPy or C++ site's load erased other sites' writes to buffers](load-rewinds-buffers.md)
- [A NaN outlasted the reset in a local buffer, and in a parameter that was unfrozen later](local-buffer-stays-nan.md)
- [A NaN in a local parameter outlasted the reset](local-parameter-stays-nan.md)
- [`local=` couldn't name a parameter that had a master](local-parameter-with-master-is-refused.md)
- [With little noise and long versions, the export is worse than one site's model (open)](long-versions-end-worse.md)
- [With long versions, a region's only site was hardly judged](long-versions-hide-noise.md)
- [The Lookahead of timm took back other sites' work](lookahead-goes-unnoticed.md)
- [A path that loses a quarter of its packets was used, though a relay was sound](lossy-path-is-used.md)
- [A chapter that was deleted on every voter stopped their votes (partly open)](lost-chapter-stops-the-votes.md)
- [A hub that had lost its revocations took an incomplete list for whole](lost-list-is-mended-by-one-that-missed.md)
- [One lost machine stopped its region's rounds until the whole model had crossed the LAN](lost-machine-stops-rounds.md)
- [With two heads, updates that were called lost were applied](lost-update-is-applied.md)
- [A head that lost a worker during a vote fell silent](lost-worker-costs-the-lead.md)
- [A site with too low a rate got its only peer limited for good](low-rate-silences-peer.md)
- [Versions stop when the majority comes to need a replica that was left behind](majority-needs-a-thin-replica.md)
- [A mixture of many sets made sites wait, and train repeats](many-sets-starve.md)
- [A site with 33,000 tensors never got an update through](many-tensors-with-decay.md)
- [A mask that follows every step left small values in the export (partly the rule's nature)](mask-is-not-exact-in-exports.md)
- [The Trainer's callback undid a split of the data among members](members-split-is-undone.md)
- [In a run from a backup, `members --until` left out the old run's tokens](members-until-drops-the-old-run.md)
- [A flipped bit in a hub's memory gave one version two digests](memory-error-is-served.md)
- [A damaged ledger entry, which was mended at once, ended `backup --every`](mendable-damage-ends-backups.md)
- [A hub refused the right cluster file after one start with a slip](mended-cluster-file-is-refused.md)
- [While a shard was being mended, the hub said that a pinned version was gone](mended-version-is-called-gone.md)
- [A merge overwrote what the library didn't have of a buffer](merge-overwrites-own-buffers.md)
- [A wait merged between a forward and a backward pass](merge-under-an-open-graph.md)
- [A dropped update was also reported as applied](merged-receipt-covers-dropped-update.md)
- [Messages grew with the sets and bars until they stopped a site or the run](messages-grow-with-the-data.md)
- [With 32 regions at the thinnest budget, messages overspent it](messages-overspend-the-floor.md)
- [One site's miscount took the run, and ended it](miscount-ends-the-run.md)
- [Prodigy's weight decay was overstated, and ruined the model](misread-decay-ruins-the-run.md)
- [SGD with momentum diverges at rates that one site bears (open)](momentum-rings-at-high-rates.md)
- [Under Muon with a low momentum, a site with other data was quarantined as noise](muon-is-taken-for-noise.md)
- [One NaN row made the other open files of a stream fail](nan-row-fails-sound-files.md)
- [A run from a narrow export refused a site that had loaded it](narrow-export-refuses-its-own-weights.md)
- [A version of -1 was taken for the largest number](negative-version-is-huge.md)
- [An `editing` block inside another stopped the job](nested-editing-stops-the-job.md)
- [A change of addresses made every head give way to an empty spare](new-address-fences-every-head.md)
- [After a restore and a later restripe, a hub with an empty disk aborted at each start](new-disk-aborts-after-a-restripe.md)
- [A new disk never recovered if checkpoints came faster than every half second](new-disk-chases-deleted-checkpoints.md)
- [A new epoch of Lightning passed for a loader that begins again](new-epoch-passes-for-a-cycle.md)
- [A change to `channels_last` after `join` was refused as an edit](new-layout-is-refused.md)
- [A new leader limited a region that the old one counted in full](new-leader-limits-sound-region.md)
- [A replaced machine admitted holders whose revocation every machine had confirmed](new-machine-admits-revoked.md)
- [A process that built its model anew couldn't join again](new-model-meets-own-name.md)
- [A schedule that began again kept an old cycle](new-phase-keeps-old-cycle.md)
- [A change of the outer rule gave the momentum another worth](new-rule-misreads-momentum.md)
- [A run from a backup got the default budgets](new-run-forgets-budgets.md)
- [A revoked site trained in a run from a backup](new-run-forgets-revocations.md)
- [A run from a backup admits the saved state of any run (open)](new-run-takes-any-checkpoint.md)
- [A site that joined just after a run's first work learned the unit late](new-site-learns-unit-late.md)
- [A new stream gave rows from the old stream's function](new-stream-keeps-old-function.md)
- [A new stream for each short epoch trained the same rows for ever](new-stream-restarts-its-file.md)
- [A sound newcomer was quarantined for a wrong sign](newcomer-is-taken-for-a-wrong-sign.md)
- [Going on from a checkpoint with another optimizer was stopped as a search for the rate](next-optimizer-is-taken-for-a-search.md)
- [A phase in another region overwrote the buffers that `leave` had confirmed](next-region-gets-old-buffers.md)
- [The next run on a machine admitted no site](next-run-admits-no-site.md)
- [An export lacked the last work, for want of a closing version](no-closing-version.md)
- [Under plain averaging a thin region never got a sketch](no-momentum-gets-no-sketch.md)
- [A run from a backup of 0.3.0 had no quarantines, and nothing said so](old-backup-drops-quarantines.md)
- [A sound backup of 0.3.0 was refused as malformed](old-backup-with-hidden-file.md)
- [A program of the last release loaded the new library, and crashed](old-binary-meets-new-library.md)
- [A replaced head's disk hid a spare's newer copy from `verify --export`](old-disk-hides-a-newer-copy.md)
- [An old disk that passes for current loses acknowledged versions (a limit)](old-disk-passes-for-current.md)
- [An old drain came back by itself](old-drain-returns.md)
- [A new head lacked old entries for over a minute](old-entries-come-last.md)
- [A hub with an old cluster file shut a new voter out](old-file-shuts-a-voter-out.md)
- [An old copy of the folder gave a new run its own revoked credentials](old-folder-brings-revoked-credentials.md)
- [Old spares turned a second run from a backup into the first](old-spares-replace-a-second-branch.md)
- [An earlier `unpin` undid a confirmed pin](old-unpin-comes-back.md)
- [A site that once changed an integer buffer erased the others' later writes](old-write-erases-newer.md)
- [A returning hub still lacked older entries after 90 s](older-entries-come-slowly.md)
- [With an older transformers, a fast member ended early](older-trainer-quits-early.md)
- [One of two DeepSpeed engines skipped a step, and the repeat had no record](one-engines-skip-hides-a-repeat.md)
- [One hub's `history` key deleted every hub's kept versions](one-hub-erases-history.md)
- [After most hubs had failed, the one that hadn't ran away from them](one-hub-outruns-the-rest.md)
- [A scaler's skip of one optimizer gave back a batch that the other had trained](one-optimizers-skip-repeats-a-batch.md)
- [After one skipped batch, every `break` lost a batch](one-skip-makes-breaks-lose-batches.md)
- [An honest jump of a run's only site was held back](only-site-cannot-jump.md)
- [`leave` confirmed a site's only step, which it never sent](only-step-is-confirmed-unsent.md)
- [A demotion that was open during two takeovers stopped the run for good (partly open)](open-change-undoes-takeovers.md)
- [An open file held up the search for a bad sample in another set](open-file-holds-up-a-search.md)
- [A step that an optimizer sat out took a later batch, or kept a pass from ending](open-step-takes-later-batches.md)
- [An optimizer that sat out was counted as a step of its own](optimizer-sitting-out.md)
- [With one optimizer for each task, several iterations count as one step](optimizers-in-turn-count-as-one.md)
- [Sites that rounded differently each trained the whole set](other-cpu-trains-the-set-again.md)
- [A sound region with another language was quarantined as noise](other-data-is-taken-for-noise.md)
- [A hub of another history gave a new site its weights before it stopped](other-history-is-served-at-start.md)
- [A hub of another history ran on once its voters were replaced](other-history-outlives-its-voters.md)
- [A site with another RoPE base joined with only a warning](other-rope-joins.md)
- [The version that ended an outage undid the discount of old work](outage-gain-undoes-discount.md)
- [An outage's version raises the loss of a job at its noise floor (open)](outage-raises-a-settled-loss.md)
- [A hub whitened by its own file, against the ledger's rule](outer-rate-counts-in-each-region.md)
- [Overloaded hubs removed running sites as silent](overloaded-hub-removes-sites.md)
- [A NumPy loop with its own copy of the weights erased other sites' work after a wait](own-copy-undoes-a-merge.md)
- [A site's own count in a buffer was set back after its hub paused](own-count-falls-back.md)
- [A count in a float buffer of one site was set back after an outage](own-count-is-set-back.md)
- [A program with its own `proto/common.proto` aborted before `main`](own-proto-aborts-program.md)
- [Versions stopped if a stripe's larger side had no majority of the voters](owners-reach-no-majority.md)
- [The work of sites that trained apart is added up if they leave in turn (open)](parallel-work-is-added-up.md)
- [A part that no rank had counted as trained](part-of-no-rank-counts-as-trained.md)
- [Three things kept a pass from ending](pass-does-not-end.md)
- [A region's past quarantine stopped the run's count of steps](past-quarantine-stops-the-steps.md)
- [A path that dropped only large packets cost a region its work, or stopped versions](path-drops-large-packets.md)
- [A pause of its peers freed a limited site for good](pause-ends-the-limit.md)
- [One pause let a site's padded steps count for good](pause-hides-padded-steps.md)
- [A hub's pause ended a site that had just restarted](paused-hub-ends-restarted-site.md)
- [A test's paused hub went on by itself](paused-hub-is-woken.md)
- [Paying out a user's momentum lost applied work](pay-out-loses-work.md)
- [No alert fired when all pods were pending](pending-pods-raise-no-alert.md)
- [Each `site.batches(per_step=...)` on several ranks leaked a process group](per-step-batches-leak-a-group.md)
- [A version that only a minority could rebuild was never stored](pin-is-never-stored.md)
- [`pin` said "stored on a majority" of a version that one disk had](pin-is-on-one-disk.md)
- [A recent version was deleted while its pin was on the way](pin-loses-race.md)
- [Replacing disks one at a time lost pinned versions](pin-lost-as-disks-are-replaced.md)
- [`pin` waited for a paused replica](pin-waits-for-a-paused-replica.md)
- [A Trainer with a plain DataLoader of its own ignored the run's samples](plain-loader-ignores-the-run.md)
- [The end of a `Pool` dropped the last work of its tasks](pool-kills-its-sites.md)
- [Under Accelerate, a sampler that sorted a pool of batches trained its last pool many times](pooled-batches-come-again.md)
- [A preempted Slurm job ended for good, as completed](preempted-job-ends-for-good.md)
- [A site that adds noise for privacy was quarantined](privacy-noise-is-quarantined.md)
- [SAM with gradient accumulation is stopped as training with no optimizer, now only in 16 bits](probes-are-taken-for-training.md)
- [After `leave`, `site.progress` lacked steps that it had confirmed](progress-is-stale-after-leave.md)
- [A few models can't start from their own published files (open)](published-files-are-refused.md)
- [A site that joins just after another has left got older buffers](quick-join-gets-old-buffers.md)
- [A quick site among slow ones was held as if it ended an outage](quick-site-is-held.md)
- [A quick site among slow ones got no work in](quick-site-is-never-called.md)
- [One quick step gave a site half of the say](quick-step-takes-the-say.md)
- [A small, quiet tensor kept all of its compression noise](quiet-tensor-keeps-its-noise.md)
- [A rank aborted at its exit with "terminate called without an active exception" (torch's)](rank-aborts-at-exit.md)
- [Three crashes of one rank stopped its site for good](rank-crashes-stop-site.md)
- [A rank's `Leave` blocked though its work was applied](rank-waits-out-its-leave.md)
- [A site's ranks deadlocked after a restart](ranks-deadlock-after-restart.md)
- [Ranks hung if only one of them kept a left loader's iterator](ranks-disagree-on-a-left-loader.md)
- [An update was applied whose ranks held different steps](ranks-fold-different-steps.md)
- [A site's ranks heard different fates](ranks-hear-different-fates.md)
- [A site's ranks heard two different refusals of one update](ranks-hear-two-refusals.md)
- [A DDP site kept a buffer's NaN, and its updates were refused](ranks-keep-a-buffers-nan.md)
- [With several ranks and `in_order=False`, a stop lost samples](ranks-out-of-order-lose-samples.md)
- [A Trainer of several ranks counted its first rank's tokens for all](ranks-tokens-are-miscounted.md)
- [A read error that passed made a hub overwrite its sound files](read-error-wipes-disk.md)
- [A `Reader` gave a buffer's infinity as a tiny number](reader-gives-stand-ins.md)
- [A reader could be given an older version than before](reader-goes-back.md)
- [A reader took a run from a backup for the old run](reader-mixes-two-runs.md)
- [A slow link was taken for a silent one](reader-times-out-while-data-flows.md)
- [64 readers filled a hub, and the operator was told that it was down](readers-shut-the-operator-out.md)
- [`/readyz` can be 200 for a moment after a cut, while the hub is far behind](ready-just-after-a-cut.md)
- [`/readyz` was 200 for a hub that was far behind](ready-while-behind.md)
- [Open: a rebooted replica in a bare majority needs an operator](rebooted-replica-needs-an-operator.md)
- [A NumPy loop that rebinds an array trains for nothing](rebound-array-is-not-sent.md)
- [One log line that couldn't be written ended the receipts](receipts-stop-after-failed-log.md)
- [A recent restore couldn't be pinned once its source was released](recent-restore-cannot-be-pinned.md)
- [A Python site's record dated a step before the merge that it began from](recorded-step-begins-too-early.md)
- [After the documented recovery, exports lacked the frozen tensors](recovered-run-lacks-frozen.md)
- [A refused site's model kept a new start from beginning](refused-site-blocks-new-start.md)
- [A site whose updates were all refused held off the closing version](refused-site-holds-off-the-closing.md)
- [A site that was refused while it waited for samples hung, and never said why](refused-site-waits-for-samples.md)
- [The books lost refused tokens in a hub's crash](refused-tokens-vanish.md)
- [A leader could abort if a region was added while it heard no hub](region-added-while-no-hub-is-heard.md)
- [A residual that was dropped on its way was never sent again](relay-drops-a-residual.md)
- [A relay stopped while a spare needed the vote behind it (partly open)](relay-leaves-during-a-handover.md)
- [A relay stopped before the hub behind it](relay-stops-before-its-hub.md)
- [With one-way firewalls, hubs used dead relays and missed live ones](relays-are-told-the-wrong-way.md)
- [After an operator's quarantine, a site of noise was never caught again](released-noise-is-never-caught.md)
- [`members` said that a removed region's hub had restarted](removal-counts-as-restart.md)
- [A hub that is paused during its region's removal blames a rival](removed-hub-blames-a-rival.md)
- [A removed region made versions while `status` said "drained"](removed-region-trains-unseen.md)
- [After a reboot without its spare, a hub's peers counted the spare as its head](removed-spare-counted-as-head.md)
- [A table that one stage renamed was counted twice](renamed-constant-counts-twice.md)
- [Renewing a striped hub's credential restarted it](renewal-restarts-hub.md)
- [Fetching kept versions put a thin hub behind again and again](repairs-put-a-thin-hub-behind.md)
- [`export --repeat-tied` lacked a Megatron model's tied head](repeat-tied-lacks-megatrons-head.md)
- [`backup --every` didn't save a bar that came after the newest version](repeated-backups-miss-a-bar.md)
- [Repeating a `restore` let go of the version that undid it](repeated-restore-loses-undo.md)
- [The count of repeats differed from their list](repeats-differ-from-their-list.md)
- [A buffer that the loop replaced was sent stale, or crashed the step](replaced-buffer-is-not-followed.md)
- [A frozen tensor that was replaced late in a job wasn't noticed](replaced-frozen-tensor-is-missed.md)
- [A replaced head that was cut off began a new shift from its old version](replaced-head-begins-a-shift.md)
- [A site whose optimizer had replaced its masters sent only zeros](replaced-masters.md)
- [After several restarts of a hub, lost writes to buffers weren't sent again](replaced-model-drops-writes.md)
- [A sound site that replayed old data was quarantined as noise](replay-site-is-quarantined.md)
- [A checkpoint's momentum wasn't checked if it was replayed](replayed-momentum-is-unchecked.md)
- [A replica of `DataParallel` ran the original model](replica-runs-the-original.md)
- [`Reader::Report` with an empty `give_up` ended the program](report-without-give-up-aborts.md)
- [A write that a version had was sent again, over a newer one](resent-write-erases-newer.md)
- [After a reset, checkpoints couldn't be saved or loaded](reset-breaks-checkpoints.md)
- [A reset forgets the unconfirmed writes of earlier updates](reset-forgets-earlier-writes.md)
- [After a reset, Adam's steps were 11 times too large](reset-makes-adams-steps-huge.md)
- [A Megatron site that was reset while it waited for samples stayed NaN](reset-while-waiting-keeps-nan.md)
- [The rest of a huge update ruined the model after a hub's crash](rest-of-huge-update-counts.md)
- [What a delta left took the share of the next](rest-takes-the-next-share.md)
- [A restart applied the schedule twice](restart-applies-schedule-twice.md)
- [A restart doubled the position of a scheduler with a count of its own](restart-doubles-a-schedulers-own-count.md)
- [A restart dropped the schedule's lead](restart-drops-saved-lead.md)
- [A restart during the first start made a replica wait like a rebooted one](restart-during-first-start.md)
- [A hub's restart let a limited site's work in whole](restart-forgets-the-limit.md)
- [After a restart, `vouch` took a disk that it had refused as old](restart-hides-old-disk.md)
- [A start of the head left its workers' stamp too far behind](restart-outruns-witness.md)
- [A restarted hub took back writes to buffers that were applied](restart-takes-back-applied-writes.md)
- [A machine that restarted during a change refused its own hub](restarted-machine-refuses-its-hub.md)
- [A stream's restarted site got no file, though most were unopened](restarted-site-gets-no-file.md)
- [Versions didn't start again while hubs kept restarting](restarts-stop-versions.md)
- [History's commands asked a hub that was left behind](restore-asks-left-behind-hub.md)
- [Restoring a version with a flipped bit ended a healthy run](restore-of-rotten-version.md)
- [Restoring the version that ended an outage counted as another outage](restore-repeats-an-outage.md)
- [After a plain restore, a mixture no longer followed the run's steps](restore-sets-a-mixture-back.md)
- [`restore` waited for a bare majority's follower that was behind in applying](restore-waits-for-a-slow-follower.md)
- [A budget that was put right stayed dead for minutes](restored-budget-stays-dead.md)
- [After a restore, a hub that was behind added its refused work to the restored model](restored-model-gets-refused-work.md)
- [After a restore or a start from a backup, a drained run's export lacked applied steps](restored-run-is-never-closed.md)
- [No hub served again after a restore and a restripe](restripe-after-restore.md)
- [`restripe` silently left a pinned version out](restripe-drops-pin.md)
- [Revoked credentials worked again after `restripe`](restripe-forgets-revocations.md)
- [`restripe` lost a kept version whose checkpoint wasn't written yet](restripe-loses-an-unwritten-version.md)
- [`restripe` refused a hub that had stopped before the drain](restripe-refuses-a-hub-that-missed-the-drain.md)
- [`serve` refused what `restripe` had made of a spare's disk](restriped-spare-looks-old.md)
- [A resumed site followed the wrong place in its schedule](resume-forgets-lead.md)
- [`resume()` sent a data loader to the wrong batch](resume-gives-wrong-position.md)
- [A resumed fast Trainer made no step](resumed-fast-trainer-quits.md)
- [One region's return passed for an outage of the whole run](return-passes-for-outage.md)
- [Partly open: a head that returned during its spare's takeover couldn't vote in a bare majority](returning-head-cannot-vote.md)
- [Partly open: a head that wins stripe 0 back drops the rounds that its spare has made](returning-head-drops-rounds.md)
- [A voter that missed a replacement refuses the newest cluster file](returning-voter-refuses-the-new-file.md)
- [A worker that came back late dropped work that had receipts](returning-worker-drops-receipts.md)
- [A worker that won its stripe back dropped the rounds that the spare had made](returning-worker-drops-rounds.md)
- [A `revoke` beside another erased its line, and both said "in force"](revoke-erases-anothers-line.md)
- [`revoke` was refused for hours after a renewal by a fast clock](revoke-locks-itself-out.md)
- [`revoke` missed a credential that was issued on a fast clock](revoke-misses-fast-clock.md)
- [`revoke --older` brought a void credential back](revoke-older-revives.md)
- [`revoke` confirmed without telling every machine that admits sites](revoke-skips-machines.md)
- [Two machines of a region took the other regions' sessions from each other](rivals-take-each-others-sessions.md)
- [Room for a thin hub to catch up can stretch everyone's period (open)](room-to-catch-up-slows-everyone.md)
- [One flipped bit let a revoked site back in](rotten-revoked-list-admits.md)
- [With DeepSpeed's `round_robin_gradients`, the run's tensors were scrambled](round-robin-scrambles-tensors.md)
- [One large edit of a row went out as work](row-edit-overshoots.md)
- [Rows that only one region trains learn slowly (the rule's nature)](rows-of-one-region-learn-slowly.md)
- [`status` called a ruined version good](ruined-version-is-called-good.md)
- [SAM's reload of BatchNorm's statistics was taken for a load of weights](sam-reload-is-taken-for-a-load.md)
- [A batch sampler that drew on two sets recorded only the last one's samples](sampler-of-two-sets-records-one.md)
- [A save right after a sparse model's load made that load pass as work](save-hides-a-load.md)
- [A save that reordered rows in place wasn't noticed](save-that-writes-slices-is-missed.md)
- [The documented way to start from a Pythia or a Mixtral failed](saved-folder-is-refused.md)
- [`save_config` left out a scaling that the job had applied to RoPE's table](scaled-rope-is-left-out.md)
- [DeepSpeed's loss scaler made a sound batch fail](scaler-fails-a-sound-batch.md)
- [A step that a loss scaler skipped counted as trained](scaler-skip-counts-as-trained.md)
- [Some schedules didn't go back with the run](schedule-misses-a-rewind.md)
- [`catch_up` ran a scheduler that stops counting to a rate of zero](scheduler-runs-away.md)
- [A sealed delta hid an outage from its region's prediction](sealed-delta-hides-an-outage.md)
- [The search lists sound samples of a zipped set as failed (open for streams)](search-fails-a-sound-sample.md)
- [A mixture never ended if a set lost its weight during the search for a bad sample](search-hangs-at-weight-zero.md)
- [The search for a bad sample may never end in a loop over two zipped sets (open for streams)](search-never-ends-in-zipped-sets.md)
- [The search for a bad sample hung in a loop with two sets](search-waits-in-another-set.md)
- [`join` dropped a second DeepSpeed optimizer](second-deepspeed-optimizer-is-dropped.md)
- [A second `leave` confirmed work that was in no version](second-leave-succeeds.md)
- [The work of a second outage was applied with momentum (partly the rule's nature)](second-outage-gets-momentum.md)
- [A Trainer's second phase had a wrong rate](second-phase-has-wrong-rate.md)
- [A second phase skipped as many steps as its checkpoint had made](second-phase-skips-steps.md)
- [A batch that was skipped twice counted as trained](second-skip-counts-as-trained.md)
- [The second update of a warm-up was now and then limited](second-update-of-a-warm-up-is-limited.md)
- [On thin links, the second version took many times as long as any other](second-version-is-taken-for-an-outage.md)
- [Two expected failures didn't fail under Clang](seeds-depended-on-the-compiler.md)
- [After FSDP2's usual load, a site sent only zeros](sharded-assign-loses-work.md)
- [Under FSDP2, different experts with one name were taken for copies](sharded-experts-are-taken-for-copies.md)
- [A loss that was a DTensor ended the step](sharded-loss.md)
- [The shared credential admitted a revoked name](shared-credential-admits-revoked-name.md)
- [A warm-up that all sites shared was limited after their hub's crash](shared-warm-up-is-limited.md)
- [After a worker's restart, a region on a sketch was given an older version](shift-falls-behind-its-sketch.md)
- [A short outage counts as ordinary late work (partly open)](short-outage-is-late-work.md)
- [With `per_step`, a step of fewer batches made others done](short-step-loses-batches.md)
- [Under `outer_rate` alone, a short version took the global weights back](short-version-takes-work-back.md)
- [Two Trainers shared a set, but numbered its files differently (partly open)](shuffled-files-are-numbered-apart.md)
- [Under release 5 of `datasets`, a Trainer on shuffled Parquet slept 5 s at each file](shuffled-parquet-sleeps.md)
- [Trainers that shuffled one stream with different seeds didn't split it](shuffled-stream-is-not-shared.md)
- [A job's SIGTERM killed the loader's workers, so the loop neither saved nor left](sigterm-kills-loader-workers.md)
- [Silent connections used up the descriptors that a hub keeps for its disk](silent-connections-use-the-reserve.md)
- [Trainers of uneven speed ended a fifth short of a single pass (partly open)](single-pass-misses-rows.md)
- [A mixture with a Sinkhorn router was exported as a Mixtral](sinkhorn-is-no-mixtral.md)
- [Open: a site that is a round behind at a shift misses the next rounds](site-behind-the-donor-misses-rounds.md)
- [A site averaged an int64 buffer that the run holds exactly](site-keeps-its-own-int64.md)
- [Sites stayed on a head that the run didn't count](site-stays-on-replaced-head.md)
- [A running site took another site's credential, and ended at its next dial](site-takes-anothers-credential.md)
- [Sites accepted a revoked hub, and a cut-off hub admits a revoked site (open)](sites-accept-a-revoked-hub.md)
- [After a short cut, a useless sketch kept a hub from catching up](sketch-blocks-a-rejoin.md)
- [The simulator failed a sound sketch](sketch-check-knew-only-momentum.md)
- [A sketch's frame could be coded by the rule of the version before](sketch-frame-by-the-wrong-rule.md)
- [A site that joined on a sketch got integers that no site had](sketch-rounds-buffers.md)
- [A sketch of a small model took most of the link of a hub that could catch up](sketch-slows-catching-up.md)
- [With sparse updates, a sketch kept a hub on an equal link from catching up](sketch-starves-catch-up.md)
- [`data skip --set 1` barred another set's samples](skip-bars-the-wrong-set.md)
- [A batch got no second try if it had been given back in an earlier pass](skip-in-later-pass-gets-no-try.md)
- [`data --from` and `data skip --from` named the wrong files of a stream](skip-of-versions-misses-files.md)
- [A loop with one `next(iter(batches))` for each step got a batch that it dropped for ever](skipped-batch-comes-for-ever.md)
- [If a batch's second skip came last, `remain()` raised](skipped-last-batch-fails-the-pass.md)
- [A step that `GradScaler` skipped was counted](skipped-step-is-counted.md)
- [A site that skipped its NaN steps was never reset](skipping-site-is-never-reset.md)
- [A clean stop during a long checkpoint died by a signal](slow-checkpoint-fails-a-stop.md)
- [With slow disks no leader was elected](slow-disk-elects-no-leader.md)
- [One site with a thin uplink stopped its region after a machine's restart](slow-donor-stops-the-region.md)
- [After a hub's reboot, one site's slow uplink held up its region](slow-giver-stalls-region.md)
- [A slow head that had asked while a voter was down never got its turn](slow-head-waits-in-vain.md)
- [On slow disks, stopping heads handed over out of turn](slow-heads-stop-out-of-turn.md)
- [`Join` started over for ever on a slow link](slow-link-never-joins.md)
- [Some recoveries were slow (partly explained)](slow-recoveries.md)
- [Three hubs that caught up at once took over 30 s to rejoin](slow-rejoin-of-several-hubs.md)
- [One slow site that returned late kept all others from fetching a model](slow-returner-blocks-other-sites.md)
- [A sound slow site was quarantined](slow-site-is-quarantined.md)
- [Slow first steps hid a miscount](slow-start-hides-a-miscount.md)
- [Versions stopped while a step took over 5 s to fsync](slow-step-write-stops-versions.md)
- [Slow weights from before the join pulled the run back](slow-weights-from-before-the-join.md)
- [Some small tensors got none of their work](small-tensors-lose-their-work.md)
- [Changes of under 50 fp32 units reached no version](small-updates-vanish.md)
- [A first site with a tied head dropped the first weights' own head](smaller-first-site-cuts-the-model.md)
- [A hub that caught up past a snapshot called its sound disk damaged](snapshot-reports-false-damage.md)
- [Three kinds of weight decay still didn't act once (one is now refused)](some-decay-still-acts-wrongly.md)
- [A site gave up on a sound sample beside bad ones](sound-sample-is-accused.md)
- [A spare admitted a site whose revocation was confirmed](spare-admits-revoked.md)
- [A spare that couldn't recover erased the workers' stamps](spare-erases-vouching.md)
- [A slow head gave way to a spare that was as slow (partly open)](spare-is-as-slow.md)
- [A spare that started without its head didn't know of a third voter](spare-misses-the-third-voter.md)
- [A spare from before `format --again` fenced the new run's head](spare-of-an-earlier-start.md)
- [After a spare takes a replica's stripe 0 on a thin link, the region's work didn't count for minutes](spare-on-a-thin-link.md)
- [Two heads kept swapping, and a slow disk was never replaced](spares-swap-and-wait.md)
- [A sparse momentum stayed NaN after a refusal](sparse-momentum-stays-nan.md)
- [An outage ended in a loss spike](spike-after-outage.md)
- [A spike's last good version was deleted while its alert fired](spike-loses-its-good-version.md)
- [After a restore, a spike named an abandoned version as the last good one](spike-names-an-abandoned-version.md)
- [A spike named a ruined version as the last good one](spike-names-bad-version.md)
- [A batch that a sampler splits counts as trained with its first part](split-batch-counts-as-trained.md)
- [A split inside a striped hub stopped a bare majority](split-hub-stops-versions.md)
- [Hubs that don't vote and can't reach each other stopped all versions](spokes-stop-versions.md)
- [A run that a pipeline began lost the names of tied tensors](stages-lose-tied-names.md)
- [A stale site's BatchNorm statistics overwrote the run's](stale-statistics-overwrite-the-run.md)
- [After a cut, stale writes of integers erased another site's later ones](stale-write-hides-a-later-one.md)
- [A hub that started on a full disk exited](start-on-full-disk-exits.md)
- [Starting a run over forgot its revocations](starting-over-forgets-revocations.md)
- [A job couldn't restart from a distributed checkpoint that had its loader too](stateful-loader-blocks-a-restart.md)
- [A resumed StatefulDataLoader made samples done that it had dropped](stateful-loader-loses-samples.md)
- [A `StatefulDataLoader`'s workers died of the job's SIGTERM](stateful-loaders-workers-die.md)
- [A site in a checkpoint hid a load into a new run](stateful-site-wipes-first-load.md)
- [`status` blamed the link for an expired credential](status-blames-link-for-credential.md)
- [`status` said to start a site when no hub had the first weights](status-hides-the-missing-start.md)
- [`status` called a run "advancing" while no replica could vote](status-ignores-the-votes.md)
- [`status` showed a change as in force that wasn't](status-misses-a-machines-file.md)
- [`status` named no spare or hub that had started with an old setting](status-misses-a-stale-setting.md)
- [`status` called hubs at the far end of a chain unreachable](status-misses-far-hubs.md)
- [The run counted more steps than its sites made](steps-are-overcounted.md)
- [The versions of a stop made an outage's work stale (a cost of P3)](stop-ages-an-outage.md)
- [A hub that stopped cleanly dropped what its codecs held back](stop-drops-residuals.md)
- [Each clean stop of a hub lost a slow site's update](stop-drops-slow-sites-work.md)
- [Two stops exited with 0, and hid what they had left undone](stop-hides-what-it-left-undone.md)
- [A run that stopped left a hub's closing delta unjudged](stop-leaves-a-closing-delta.md)
- [A clean stop lost receipted work when versions were slow](stop-outlasted-by-slow-versions.md)
- [A stop over very thin links ran out of time, and lost unjudged work](stop-over-thin-links.md)
- [A stop without a leader lost work, and exited with 0](stop-without-a-leader-loses-work.md)
- [With the hubs stopped, `remove-region` removed a promoted voter](stopped-run-removes-a-voter.md)
- [A stray file among the credentials stopped commands](stray-credential-files.md)
- [One stray version made `status` call a stalled run advancing](stray-version-hides-a-stall.md)
- [Short epochs over a stream lost rows](stream-break-loses-rows.md)
- [A fault lost rows of a stream's done files](stream-loses-rows.md)
- [A stream of several sets ignored their weights](stream-mixture-ignores-weights.md)
- [`join` took a parameter that was some columns of another](strided-overlap-is-accepted.md)
- [A buffer of one value with a stride crashed `join`](strided-value-crashes-join.md)
- [`verify --export` saved nothing from stripes that shared only an old version](stripes-share-an-old-version.md)
- [Stopping a hub's stripes one by one waited 60 s for each](stripes-stop-one-by-one.md)
- [`status` called a version good on too little evidence](summaries-vouch-for-versions.md)
- [Sites wait for samples, or leases move for nothing (open)](supply-stalls.md)
- [A rebooted survivor gave no backup (partly open)](survivor-gives-no-backup.md)
- [Weights that were swapped in across `remain` counted as a load](swap-across-a-wait-is-a-load.md)
- [Putting perturbed weights back with `load_state_dict` dropped the step](swap-back-drops-steps.md)
- [A shuffled stream of several tables was numbered as each site listed them](tables-are-numbered-as-listed.md)
- [A handover lost the running mean that `drain` had named](takeover-loses-running-mean.md)
- [Three takeovers left a pinned version on no hub](takeovers-strand-a-pin.md)
- [A tensor's name could write a line into a hub's log](tensor-name-forges-log-line.md)
- [A Trainer with workers hung on a stream of tensors](tensor-stream-runs-out-of-files.md)
- [A test of poisoned updates crashed now and then](test-reads-an-empty-list.md)
- [A test failed when one process ran the whole suite](tests-run-out-of-descriptors.md)
- [Very thin budgets were overspent](thin-budgets-are-overspent.md)
- [One thin hub that doesn't vote filled every replica's disk](thin-follower-fills-disks.md)
- [A thin hub was used as a relay, and throttled the run](thin-hub-becomes-relay.md)
- [A thin hub took a cut for the beat, and fetched nothing for twice as long](thin-hub-idles-after-cut.md)
- [A hub that was left behind kept a damaged step for good](thin-hub-keeps-damage.md)
- [A thin hub that started without a running site never admitted one](thin-hub-never-admits-a-site.md)
- [After a thin hub's restart, none of its region's work counted](thin-hub-restart-ends-its-work.md)
- [A thin region that led lost all its work, and versions got no digests](thin-leader-gets-no-sketch.md)
- [A region on a fourteenth of the others' link lost some of its work](thin-region-gets-stale.md)
- [A thin hub relayed where a wide route had more relays](thin-relay-beats-wide-chain.md)
- [A replica that rebooted on a thin link lost all its region's work](thin-replica-reboots.md)
- [With a spare, a replica that rebooted on a thin link still lost all its region's work](thin-replica-with-a-spare-reboots.md)
- [One array under two names trained a far worse model](tied-arrays-diverge.md)
- [A DeepSpeed pipeline couldn't join if its tied layer had a parameter that wasn't tied](tied-layer-stops-site.md)
- [Two stages' copies of a tied embedding drifted apart](tied-stages-drift.md)
- [A counter of tokens had a slow site's every update refused](token-counter-stops-site.md)
- [Work older than the bound was applied](too-old-work-is-applied.md)
- [Under `torchrun`, a site had 30 s to save and leave, where the manual said five minutes](torchrun-cuts-the-last-save-short.md)
- [Sites read int64 values of a buffer that nobody wrote](torn-integer.md)
- [A Trainer that was busy while others finished the run could still fail](trainer-fails-after-the-runs-end.md)
- [A resumed Trainer lost the callback's options](trainer-forgets-options.md)
- [A Trainer that had begun alone died at its first checkpoint](trainer-from-own-checkpoint.md)
- [A Trainer died in a race at the run's start](trainer-meets-unit-mid-step.md)
- [A Trainer made one more step after the run had ended](trainer-steps-after-the-end.md)
- [A voter with the true history exited, and advised moving its disk away](true-voter-exits-as-outnumbered.md)
- [Two classes had one name, and so one destructor](two-classes-of-one-name.md)
- [Two exports to one folder both succeeded, and left no model](two-exports-empty-a-folder.md)
- [A spare that couldn't hear its head ended the work of a region that doesn't vote](two-heads-starve-a-non-voter.md)
- [Two replicas with spares could choose two histories](two-replicas-fork.md)
- [Two sites that each read two sets wait for each other (open for streams)](two-sets-deadlock.md)
- [A Trainer with workers crashed on rows of uint16](uint16-rows-crash-a-trainer.md)
- [A search for the rate, or a write to a few rows, can pass as work (partly a true limit)](unannounced-changes-pass-as-work.md)
- [The version that undoes a restore was deleted](undo-is-thinned.md)
- [The version before a restore sometimes never got a digest](undo-version-has-no-digest.md)
- [With a slow disk in a bare majority, the undo of a restore waited for minutes](undo-waits-for-a-slow-disk.md)
- [A frozen layer could change unnoticed if the run had it in another type](unfrozen-layer-is-lost.md)
- [A spare that couldn't hear its head stopped a bare majority](unheard-spare-stops-versions.md)
- [A stream that was left to the Trainer made an empty set, and waited for a majority](unleased-stream-opens-a-set.md)
- [With full disks, nothing said why `unpin` freed no room](unpin-frees-no-room.md)
- [One bad sector in the newest backup stopped all later backups](unreadable-backup-stops-later-ones.md)
- [Decay that a site doesn't report is amplified](unreported-decay-is-amplified.md)
- [A loop's silent skip counts as trained, and sets that differ in a few rows pass as one (open)](unseen-skips-and-unread-rows.md)
- [The Trainer's callback shuffled the files of a stream that never shuffles](unshuffled-stream-is-shuffled.md)
- [A tensor that was untied after `join` was trained but never sent](untied-tensor-is-never-sent.md)
- [A frozen tensor that was cast up from fp16 was refused in a bf16 run](upcast-frozen-tensor-is-refused.md)
- [The manual's upgrade installed the new commands before the drain](upgrade-cannot-drain.md)
- [The upgrade made a run with one damaged old entry unreadable](upgrade-needs-every-entry.md)
- [An upgraded run paid out the old release's closing version again](upgrade-repeats-closing.md)
- [After an upgrade, a packed stream was no longer handed out](upgrade-takes-a-stream-from-the-run.md)
- [An upgraded run's export said that it lacked tensors which no file needs (a contract)](upgraded-export-warns-of-buffers.md)
- [A run from the first release never compared frozen weights](upgraded-run-admits-other-frozen.md)
- [A site could be removed as silent in the middle of its upload](uploading-site-is-called-silent.md)
- [Under a user's momentum, an export lacked most of its last steps (partly open)](users-momentum-keeps-last-steps.md)
- [Textbook momentum was refused as an optimizer with master weights](velocity-is-taken-for-a-master.md)
- [`verify --export` saved an earlier run's model](verify-mixes-runs.md)
- [`verify` passed a damaged claim, and exported an old version](verify-passes-damaged-claim.md)
- [`verify` passed a disk from which a whole file was deleted](verify-passes-deleted-file.md)
- [`verify` passed a disk that lacked a pinned version](verify-passes-missing-pin.md)
- [`verify --export` gave an old version if the disk lacked a chapter](verify-stops-at-a-missing-chapter.md)
- [A drain closed a restored closing version again](version-is-closed-twice.md)
- [After all hubs crashed, a version's digest could be all zeros](version-loses-its-digest.md)
- [Two heads on very slow disks gave up together (partly open)](very-slow-heads-give-up-together.md)
- [A voter without a spare stopped during another head's handover](voter-leaves-during-a-handover.md)
- [`vouch` called a sound disk "empty, damaged or replaced"](vouch-calls-a-sound-disk-empty.md)
- [`status` offered `vouch` for a disk that a spare had replaced](vouch-for-a-replaced-head.md)
- [`vouch` took a copy that the hub's own machines knew to be old](vouch-takes-a-known-old-copy.md)
- [A head that was vouched for could vote beside its spare](vouched-head-forks-history.md)
- [After a wait for samples, `leave` confirmed an edit that it hadn't sent](wait-for-samples-loses-last-edit.md)
- [A site that had waited for samples trained on from old weights](wait-is-half-a-step.md)
- [A head that waited for its turn lost its majority, and its work](waiting-head-loses-its-work.md)
- [Each wait for samples skipped a step of the schedule](waits-skip-schedule-steps.md)
- [After a warm restart of the learning rate, every update was refused](warm-restart-is-refused.md)
- [Newcomers that warmed up got the run's first site limited](warm-up-limits-first-site.md)
- [A site that warmed up while its hub was down was limited](warm-up-outlasts-a-crash.md)
- [A Lightning job with weight averaging ends in an error](weight-averaging-ends-in-an-error.md)
- [A region whose link was widened stayed behind for minutes](widened-link-gets-no-room.md)
- [`resume` failed at a hub whose worker had lost the WAN](wishes-die-at-a-hub-with-a-cut-stripe.md)
- [A loader's worker hung when it collected an ended site](worker-collects-a-group.md)
- [A normal end dropped the last work, and a failed one handed in half a step](worker-drops-last-work.md)
- [A worker that had stepped in an executor's thread never ended](worker-with-executor-hangs.md)
- [A loader's workers stayed for ever after a SIGTERM had ended the job](workers-outlive-a-terminated-job.md)
- [The export of a wrapped model loaded as a random model](wrapped-export-loads-as-random.md)
- [One wrong checkpoint on two replicas kept a restore from being undone](wrong-checkpoint-blocks-undo.md)
- [`credentials` called another run's file valid](wrong-credential-is-valid.md)
- [One site's wrong weight decay ruined the model](wrong-decay-is-not-limited.md)
- [A rate that went wrong in an outage passed the limit](wrong-rate-hides-in-an-outage.md)
- [A wrong sign that begins late can escape the quarantine (open without a reported loss)](wrong-sign-is-missed.md)
- [A restart in a run's first rounds could be told that the run was new](young-run-looks-new.md)
- [Weight decay inside ZeRO was reported by AdamW's rule](zero-hides-its-decay.md)
- [After one NaN, a ZeRO site never contributed again](zero-optimizer-stays-nan.md)
- [Under ZeRO, every step was also taken for a skip](zero-steps-pass-for-skips.md)
- [ZeRO-3's frozen parameters were left out of the run](zero3-hides-frozen-parameters.md)
- [`zip` of two sets had the second set's last batches taken back, though they were trained](zip-takes-back-trained-batches.md)
- [A loop that zipped two sets ended while another site held the pass's samples](zipped-loop-ends-before-the-pass.md)
