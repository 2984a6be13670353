# The journal

Each entry records one design decision: the problem, the options with their numbers, and why one was chosen. An entry describes
the code at the time that it was written. [The manual](../README.md#manual) describes the product as it is.

Some entries cite the design study, or a review. Those were earlier experiments, and are not in this repository.

[Bugs](bugs/README.md) have a page each.

## The job and its measurement

| Entry | Subject |
|---|---|
| [main-job](main-job.md) | Halvard's job, its scaled copy and what is timed |
| [where-the-time-goes](where-the-time-goes.md) | The main job beside its limit: phases, requests and waits |
| [stand-in](stand-in.md) | A language model that 96 sites can train on one machine |
| [baseline](baseline.md) | Commit `2b779bf`, and the target loss that it set |
| [late-checks](late-checks.md) | Broken sites at full size, panels of 512 rows, and Adagrad on sparse rows. The packages, old runs and sanitizers |
| [earlier-figures](earlier-figures.md) | What was measured on earlier commits, with the methods |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The main job before and after the fixes of 0.2.0 |
| [shared-links](shared-links.md) | The main job when a hub's machines share their data centers' links |
| [bottleneck](bottleneck.md) | What limits GeoMX, and such systems in general |
| [other-systems](other-systems.md) | Running and tuning other systems through the same emulator |
| [fair-rival](fair-rival.md) | Stronger setups of torchft, which undid our first lead |

## The update rule

| Entry | Subject |
|---|---|
| [update-rule](update-rule.md) | The outer constants and the prediction that sites train from |
| [update-rule-runs](update-rule-runs.md) | The raw figures behind that entry |
| [growing-momentum](growing-momentum.md) | A memory and a gain that grow with the run |
| [whitening](whitening.md) | Evening out the directions of each round's mean, and weight decay |
| [strong-directions](strong-directions.md) | Giving the strong directions less than the weak ones, by one inverse |
| [rows-of-one-site](rows-of-one-site.md) | Sizing a row by the sites that moved it |
| [delay](delay.md) | What each step of delay costs once updates are whitened |
| [echo](echo.md) | Following steps boldly while work is noise, and slower feedback in the codec |
| [ringing](ringing.md) | Why sites with momentum oscillated, and the cure |
| [rule-safety](rule-safety.md) | The default rule on other models, optimizers and rates |
| [noise-that-grows](noise-that-grows.md) | The codec's noise under a user's rule, decay as a factor, and closing on the regions' models |
| [residuals](residuals.md) | What went once the codecs held back only noise, and what thin links get in place of few bits |
| [long-runs](long-runs.md) | The gap to Muon after 800 and 3,200 steps, and the tuning of both sides |
| [muon](muon.md) | The gap to tuned AdamW and Muon on a real vocabulary, and the embedding's rate |
| [mixtures](mixtures.md) | Mixtures of experts, with a router's bias at each site |
| [closing-version](closing-version.md) | How a run ends, so that its export holds the last work |
| [round-length](round-length.md) | How many steps a regional round has |
| [clocked-rounds](clocked-rounds.md) | Rounds that overlap, and a hub that chooses their length and bits |
| [beat](beat.md) | Making versions less often as the learning rate decays |

## What work weighs

| Entry | Subject |
|---|---|
| [say](say.md) | Giving each site and region its share of the tokens |
| [old-work](old-work.md) | One discount for late work, in both tiers |
| [long-cuts](long-cuts.md) | Whether a cut-off region's work is worth keeping |
| [loss-after-faults](loss-after-faults.md) | Whose loss jumps after a cut or a crash: the versions', or the sites' |
| [one-bad-site](one-bad-site.md) | Limiting work that is far larger than its peers' |
| [recipe](recipe.md) | Stating what a step may be, in place of that limit |
| [broken-members](broken-members.md) | Telling a broken site from one with other data, and quarantines |
| [sound-evidence](sound-evidence.md) | Quarantines only on evidence that sound data does not give |
| [sign-trials](sign-trials.md) | A trial for a wrong sign, which refuses nothing |
| [lasting-verdicts](lasting-verdicts.md) | Limits that outlast pauses and restarts |
| [miscounts](miscounts.md) | A site that claims far too many tokens or steps |
| [fates-and-books](fates-and-books.md) | Each update's final fate, each site's tokens, and whole updates |
| [only-a-verdict-confirms](only-a-verdict-confirms.md) | Why `leave` always waits, and for how long |
| [true-books](true-books.md) | Dealing faint work again, and the tokens that a restore undid |
| [data-leases](data-leases.md) | Handing out samples, with the ledger as the only judge |
| [yielding-leases](yielding-leases.md) | Who gets the last places of a pass |
| [data-loaders](data-loaders.md) | Knowing which step trains a batch, in loops that we don't write |
| [tickets](tickets.md) | A step names its batches, so that no loop loses a sample |
| [meaning](meaning.md) | Comparing a model's settings, and noticing stale copies of the model |
| [sets-are-content](sets-are-content.md) | Telling copies of a corpus from unrelated data, and epochs that count for the whole run |
| [trained-samples](trained-samples.md) | Doubted batches, parts of files and failed samples, in place of guesses |

## Between regions

| Entry | Subject |
|---|---|
| [dither](dither.md) | The codec of deltas and steps, whose error is only noise |
| [codec](codec.md) | The entropy codec, which sketches still use |
| [quiet-tensors](quiet-tensors.md) | Tensors with small steps, and values that nobody moves |
| [sliced-combining](sliced-combining.md) | Owners of slices, and cutting before the pieces arrive |
| [cut-policy](cut-policy.md) | One policy for thin, slow and crashing regions |
| [sketches](sketches.md) | A coarse copy of the model, for a region that is far behind |
| [catch-up](catch-up.md) | Getting a returning hub's work into a version |
| [transport](transport.md) | Filling a link without passing its budget |
| [handshakes-and-routes](handshakes-and-routes.md) | Handshakes on a thin link, and routes that grow |
| [many-regions](many-regions.md) | From 8 regions to 32 |

## Inside a hub

| Entry | Subject |
|---|---|
| [regional-rounds](regional-rounds.md) | When sites are called, and when a round closes |
| [stripes](stripes.md) | Where to cut a hub into machines |
| [cost-of-stripes](cost-of-stripes.md) | Paced uploads and fewer wake-ups, and why 12 stripes on shared links still take longer |
| [pace-of-stripes](pace-of-stripes.md) | Why 12 stripes made versions slower, and the thinnest budget |
| [regional-stripes](regional-stripes.md) | Rounds on several stripes |
| [restriping](restriping.md) | Changing the number of stripes |
| [spares](spares.md) | Who holds a stripe |
| [warm-spares](warm-spares.md) | Copies of stripes inside a region, planned handovers, and slow disks |
| [churn](churn.md) | Versions while machines fail every few seconds |
| [life-cycle](life-cycle.md) | Starting, stopping and replacing a stripe, as state machines under the simulator |
| [kept-rounds](kept-rounds.md) | How a lost machine came to move only its own stripe between a site and its hub |
| [resending](resending.md) | Why sites don't send lost work again: it counted exactly once, and still spoiled the model |
| [shifts](shifts.md) | What a hub's other machines keep when one is lost, and a slow worker |
| [structure-of-a-head](structure-of-a-head.md) | The parts of a hub's head, and one home for age and outages |
| [thin-lan](thin-lan.md) | The main job on a thin network inside its regions |
| [data-path](data-path.md) | Using all of a machine's cores |
| [hub-memory](hub-memory.md) | Doing without whole copies of the model |

## Agreement and storage

| Entry | Subject |
|---|---|
| [agreement](agreement.md) | Why agreement is our own, and what checking it found |
| [two-heads](two-heads.md) | Two live heads of one replica |
| [changing-voters](changing-voters.md) | Each set of voters runs agreement afresh |
| [roll-call](roll-call.md) | Asking every machine before a run begins, or doubtful disks recover |
| [vouching](vouching.md) | A rebooted replica in a bare majority |
| [arithmetic-of-format-3](arithmetic-of-format-3.md) | Changing how versions are computed, while old ones still replay |
| [storage](storage.md) | What a hub can know of its disk after a crash |
| [busy-disks](busy-disks.md) | Telling a busy disk from a sick one, and machines that wait beside a vacant stripe |
| [disk-damage](disk-damage.md) | Scrubbing, and mending single records |
| [aging](aging.md) | Snapshots and chapters, so that a start costs the same at any age |
| [waits](waits.md) | What users wait for beside training, and an export that holds no model |
| [one-history](one-history.md) | Refusing disks, checkpoints and sites of another history |
| [finite-versions](finite-versions.md) | Why no version is infinite |
| [history](history.md) | Keeping old versions, and going back to one |
| [backups](backups.md) | Backing up a live run, starting from a backup, and rewinding |
| [starts](starts.md) | An id for each start in every credential, and a permit to begin it once |
| [run-ids](run-ids.md) | What tells apart runs that share a name, an authority and a backup |
| [nothing-owed](nothing-owed.md) | What "ready" and exit code 0 mean |

## Clients and models

| Entry | Subject |
|---|---|
| [client](client.md) | The site library, and what the training thread pays |
| [buffers-are-snapshots](buffers-are-snapshots.md) | Giving up buffers that many sites write, for a snapshot in each version |
| [what-is-work](what-is-work.md) | Telling training from loads, edits and constants |
| [contracts](contracts.md) | Rules and explicit calls in place of guesses about a loop |
| [statements](statements.md) | Refusing a loop that doesn't say what only it can know |
| [decay-is-declared](decay-is-declared.md) | Learning what a step's weight decay took |
| [training-code-retried](training-code-retried.md) | Those checks, tried with new training loops |
| [library-contracts-client](library-contracts-client.md) | The wrapper and the export, read against PyTorch and safetensors |
| [units-and-schedules](units-and-schedules.md) | One unit and one schedule for a run, and different data for its sites |
| [published-models](published-models.md) | Starting from a published model, and exporting like one |
| [exact-edits](exact-edits.md) | Finding every write between steps, on a host and on a device |
| [device](device.md) | Coding and merging on a GPU, and checks that don't wait for it |
| [split-models](split-models.md) | Tensor, pipeline and expert parallelism, master weights, and a restarted site's data |
| [saved-names](saved-names.md) | Giving a run the tensors that a model saves, fused and tied ones too |
| [loaded-schedules](loaded-schedules.md) | The rate after any load of a checkpoint |
| [flat-masters](flat-masters.md) | Masters that are ranges: Megatron, DeepSpeed and FSDP1 |
| [wheel](wheel.md) | A wheel that needs only glibc |

## Operating a run

| Entry | Subject |
|---|---|
| [deploying](deploying.md) | Following the guide as a new operator |
| [schedulers](schedulers.md) | One command line for every start, the chart, and Slurm |
| [gateways](gateways.md) | Finding a hub's machines through forwarded ports |
| [mixed-builds](mixed-builds.md) | Naming builds, two protocols, and manifests as bytes |
| [revoked-work](revoked-work.md) | Keeping a revoked credential's work out of versions, and a renewed site's in |
| [credentials](credentials.md) | Renewing and revoking credentials |
| [status](status.md) | Seeing a whole run from one hub |
| [run-health](run-health.md) | The loss, outliers and spikes |
| [evaluation](evaluation.md) | Holding versions for readers, their figures, and curves |
| [changing-a-run](changing-a-run.md) | Changing budgets and regions while a run goes on |
| [stopping](stopping.md) | Stopping a hub without loss |
| [orders](orders.md) | One path for all that an operator asks of the ledger |
| [freezing](freezing.md) | A drain that takes no work, so that a restore stays restored |
| [true-commands](true-commands.md) | Exports, drains and removals that report what happened |
| [host-troubles](host-troubles.md) | Name servers, descriptors, firewalls and logs |
| [one-way](one-way.md) | Mechanisms that existed more than once: which were merged, and which were not |

## Checking the promises

| Entry | Subject |
|---|---|
| [emulator](emulator.md) | A WAN of real packets on one machine |
| [outside-checker](outside-checker.md) | The lab's checker, and evidence that hubs don't write |
| [outside-checks](outside-checks.md) | The independent audit, and what it found at each commit |
| [changed-checks](changed-checks.md) | A second reading of the tests and checks that were replaced |
| [contradictions](contradictions.md) | Where the documents of 0.3.0 contradicted each other, and what became of each place |
| [suspects-of-stalls](suspects-of-stalls.md) | Suspected stalls that were run again, and why some known ones were left |
| [loosened-checks](loosened-checks.md) | Checks that were weakened after a failure, and which are strict again |
| [quicker-ci](quicker-ci.md) | Where CI and the tests waited, and making every test able to fail |
| [unsteady-tests](unsteady-tests.md) | A hang in CI, and tests that failed now and then |
| [separate-machines](separate-machines.md) | The lab on up to 1,000 machines |
| [manual](manual.md) | Cutting the manual to twelve pages, generating its figures, and rewriting it for newcomers |
| [many-ranks](many-ranks.md) | What thousands of ranks cost a head, and the limits at 400B values |
| [thirteen-billion](thirteen-billion.md) | Halvard's size on separate machines, and what it broke |
