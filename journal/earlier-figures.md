# Figures of earlier commits

The manual used to carry these measurements, each beside the part that it measured. They were taken on five or more different commits, so a
reader couldn't tell which still held. [The benchmarks](../docs/benchmarks.md) now have today's figures, and these are kept with their methods.
They are as commit `98bbdac` recorded them, and "today" or "present" means that commit.

## The main job

The main job is `scenarios/halvard.toml`: a real 10M-value language model on 96 sites in 8 regions, with
links scaled so that its seconds are those of a 13B model on 10 Gbps. The target loss, 1.8288, is what the
first whole system, commit `2b779bf`, reaches at 480 s. All figures are from virtual machines with 32 AMD EPYC cores.

### The main job

```
bench/time-to-loss --set seed=1 --stop-at-loss
bench/time-to-loss --set seed=1 --set duration_s=310    # in a checkout of the last release
```

Seeds 1 to 3, with the two commits taking turns on a Zen 3 machine that ran nothing else. No run broke a promise.

| | `b7833a4` | The last release, `b76baea` |
|---|---|---|
| Seconds to the target | 139, 126, 120 | over 275, 254, 243 |
| Busy | 0.891, 0.925, 0.960 | 0.872, 0.945, 0.967 |
| Period p50 / p99, worst | 3.2 / 5.0 s | 3.2 / 3.5 s |
| Freshness p50 / p99, worst | 6.9 / 9.4 s | 7.3 / 9.2 s |
| Peak share of the budget | 0.988 | 0.989 |
| Queue delay p99 | 70 ms | 75 ms |
| Cores of the busiest hub | 1.2 to 1.4 | 0.9 to 1.0 |

The median is 0.50 of the last release's time. The host was busier during the first seed's two runs, and the older one ended at
275 s with a loss of 1.854.

**The run fills 32 such cores,** since all 96 sites and 8 hubs share them, and a starved CPU counts against busy.

**A slow network inside the regions costs about 40%.** With `[lan]` at 5 ms and 308 Mbit/s, which is 400 Gbps scaled, 4 or 6 stripes
had not quite reached the target at 170 s, where the same commit (`ad50fc2`) took 127 s without it (one run each). Models come back a step
later there, and emulating that network takes CPU from the sites.

### With faults

```
.venv/bin/headwater-lab run scenarios/halvard-faults.toml --out out/faults
```

Sites die 13 times, the leader crashes, a region is cut off for 90 s, a link halves and a hub freezes. These runs ended soon after the
target, with the commits taking turns on a machine of the same kind. None broke a promise.

| Seeds 1 to 3 | `476854c`, up to 175 s | `b76baea`, 280 s |
|---|---|---|
| Seconds to the target | 134, 126, 129 | 262, 263, 255 |
| Busy | 0.934, 0.946, 0.955 | 0.945, 0.938, 0.959 |
| Goodput | 0.930, 0.942, 0.948 | 0.890, 0.881, 0.902 |
| Longest gap | 5.0 s | 6.6 s |

The median is 0.49 of the last release's time. The newer commit passes the target after the leader's crash and before the partition, so it met
fewer faults. Over the whole scenario, with 3 synthetic sites a region, one run had a goodput of 0.978, at a mean discount of 0.959.

Recovery times has what each kind of fault costs.

### Against other systems

The comparison has the times of torchft and Hivemind on a smaller transformer, with and without faults.

### Links

One run each, with synthetic sites, on a machine that was busy with other work. The periods and the peak are of `b77061b`.

| Case | Command | Result | Goal |
|---|---|---|---|
| Full pace | `headwater-lab run scenarios/pace.toml --out out/pace` | Period p50 3.2 s and p99 3.5 s. An earlier run with that p50 took 1.18 times the all-reduce bound for its bytes | 7 s, 9 s and 1.2 |
| One link at half rate | `bench/run links half` | The period is 3.8 s, or 5% above a calm 3.6 s, for each of two regions. Two earlier runs, with a calm 3.3 s, gave 17% and 23% | 25% |
| Links 10 times the budget | `bench/run links wide` | The peak is 98.4% of the budget | 100% |
| 60M values at 1 Gbit/s, 0.1% loss | `bench/run links gigabit` | Payload is 92% of the link at both 200 and 400 ms, with 1.5 cores a hub | 80% |

Transport says what 10 Gbps needs, and what
TLS costs. Numerics has the kernels' speed, and PyTorch what a training
loop pays.

The adaptive beat keeps full pace at a constant learning rate, and slows as the rate decays. The update rule
has what that saves.

### Where it loses

- **Links fast and short enough to average gradients at every step.** Synchronous training is then faster.
- **Some jobs that the update rule suits less,** such as those with little noise and very thin links.
- **CPU for each value.** The default codec on thin links takes about 7 ns to encode a value and 2.5 ns to decode
  one. That is hidden at 10M values. At 13B it would need some tens of cores for each hub (calculated).

## The update rule

Final validation losses, from one seed. The stand-in's are in virtual time, from
`headwater-study --values 300000 --steps 2400 --decay-steps 2400`, with 96 sites.

| | Headwater | Against |
|---|---|---|
| The stand-in | 1.513 | 1.507 for synchronous AdamW at its best rate |
| The same with `--adaptive-beat` | 1.521, with 26% fewer bytes | 1.520 for a fixed beat of equal bytes |
| A transformer of 68K values, 96 sites and 400 steps, in virtual time | 1.759 | 1.685 for synchronous AdamW, each at its best rate |
| `scenarios/gpt.toml` | 1.649 | 1.76 for DDP with the same total batch |
| 100 steps of fine-tuning distilgpt2 on two sites, through real hubs | 3.294 | 3.368 for one site, 3.257 for DDP |

At 100K values, 960 sites reach a loss of 1.88 in half the steps of 96. `bench/run rule jobs` tries 13 small jobs at three rates, among them
ConvNets, LoRA, SGD and Muon. The default beat one site alone in all 39.

## PyTorch

Measured on a shared 32-core AMD EPYC virtual machine, with no GPU.

### What the loop pays

```
PYTHONPATH=lab:python:tests/python python bench/client/overhead.py --values 10e6 --step-ms 400
```

The targets are 1% and 3 copies. On a CPU, copying the weights after each step misses the first. One run each,
with one torch thread, while other jobs filled the machine.

| Model | Step | Time lost | fp32 copies while training | While joining |
|---|---|---|---|---|
| 10M, fp32 | 400 ms | 3.0% | 2.5 | 3.2 |
| 10M, bf16 | 400 ms | 2.5% | 3.0 | 3.7 |

### The GPT against DDP

```
headwater-lab run scenarios/gpt.toml --out out/gpt
PYTHONPATH=examples/gpt python bench/client/gpt_ddp.py --tokens 3.53e6 --rows 32 --rate 0.004
```

The model has 0.25M parameters, and each site makes up to 600 steps of 512 bytes. One seed each.

| Training | Tokens | Validation loss, nats a byte |
|---|---|---|
| One site alone | 0.31M | 2.306 |
| Headwater's defaults: 4 regions of 3 sites, one at half speed | 3.56M | 1.649 |
| DDP with the same total batch, best of two rates | 3.53M | 1.758 |
| DDP with a third of that batch, best of three rates | 3.53M | 1.587 |

Headwater ends 6% below DDP with the same total batch, and 4% above DDP with the best batch.

## Recovery times

What a fault costs in time. Guarantees says what it can't cost.

All runs are of real processes behind the emulator, on a 32-core
AMD EPYC virtual machine that was busy with other work. Unless stated, they have Halvard's shape with a fifth of its vector and
of its links: 8 regions of one synthetic site, 400 ms steps, 2M values at 1.2 bits, 1.54 Mbit/s, round
trips of 80 to 200 ms, 0.1% loss and `beat = "fastest"`. "Losing a hub" and "A long run" were measured on commit
`b77061b`, before the present pacing and stored format, and not again.
Run `make build` first. A command exits with 1 if it misses its target or a promise is broken.

### Losing a hub

```sh
bench/run faults kills    # 5 clusters at once, for 5 minutes
```

50 hubs are killed at random moments, each for 8 s. Half of the kills aim at the leader, and the rest
at any hub. The delay is the longest time between two versions while the hub is down, less the usual
period of 3.6 s. The target is one period plus 3 s at p99, which for 50 kills is the worst.

| Killed | Kills | Median delay | Worst | Target |
|---|---|---|---|---|
| The leader | 26 | 2.3 s | 4.4 s | 6.6 s |
| Another owner | 24 | 1.2 s | 3.5 s | 6.6 s |

A dead owner is noticed after 1.8 s, and a dead leader after 1.25 s. The open version is then cut again.
Owners keep the pieces that they have, but the broadcast starts over.

### Weak regions

What pacing gives, at 1.2 bits. These are single runs of `headwater-lab run` with the default beat, and links
scaled to the model. Goodput counts discounted work in full, so the discount is given beside it.

| Regions | Fault | Period | Longest gap | The worst region's goodput, and its mean discount |
|---|---|---|---|---|
| 8 | None | 3.2 s | 4.6 s | |
| 5 | One link falls to a half | 3.2 s | 5.3 s | 0.97, none |
| 5 | One link falls to a fifth | 2.8 s | 11.3 s | 0.17, as it is left behind |
| 28 | Three links are at a half | 2.8 s | 6.6 s | 0.97, 0.70 |
| 5 of 2 stripes | One process crashes every 2.5 s | 4.7 s | 6.3 s | |
| 5 | One is cut off for 20 s | 3.2 s | 5.0 s | 0.98, 0.58 |
| 8 | The faults of `halvard-faults.toml`, with 3 sites a region | 3.5 s | 6.8 s | 0.96, 0.73 |

### Coming back

```sh
bench/run faults wipe cut-off    # 9 minutes
```

A hub must fetch what it missed while new steps come too. After a cut of 90 s, its region's work was in a version again
within 8 s, discounted, and at full weight after 108 s. The others' period grew by under a tenth meanwhile.
The room for catching up has since been made to grow with the lag, and that was measured only in the simulator.

A hub with an empty disk first fetches a checkpoint. That takes 8 bytes a value, as much as 53 steps at 1.2 bits, and up to
32 steps follow it. Its time has not been measured with the present pacing.

### A long run

```sh
bench/run faults soak    # 8 minutes, and over 10 more for the checks
```

4 regions with 16,384 values, 4 ms steps and round trips of 1 to 2 ms. Every 10 s a hub is killed,
wiped, paused or cut off, and a site is killed. The figures are the peaks of one hub that is never
disturbed, so that a leak would add up. Sites were short of CPU (busy for 0.93 in the shorter run).

| Versions | Faults | Ledger file | Disk without it | Memory | Memory less the file's size |
|---|---|---|---|---|---|
| 4,827 | 16 | 1.23 MB | 9.7 MB | 27.5 MB | 26.3 MB |
| 28,896 | 88 | 6.88 MB | 13.4 MB | 30.7 MB | 23.8 MB |

Memory rose by 3.2 MB, or 130 bytes a version, and the last column meets the command's limit of a 10% rise.
The disk's peak rose by 38%, which misses it. That doesn't look like a leak: at the end the two disks held
1.1 MB and 0.8 MB besides the ledger. The promises were checked on the shorter run only.

## Takeover by a spare

`bench/run takeover` runs three regions of 4 stripes and a spare on loopback, with 10M values, a budget of
1,000 Mbit/s and the default `takeover_s` of 5 s. These are medians of three runs, from the fault on, on a
32-core AMD EPYC that other jobs kept busy. No run was over 0.1 s from its median. They were measured on commit
`b76baea` or earlier, before the present pacing.

| Fault | The hub serves again | It has a new version |
|---|---|---|
| Stripe 0 killed | 5.8 s | 6.5 s |
| Stripe 0 paused | 5.9 s | 6.3 s |
| Stripe 3 killed | 5.7 s | 6.0 s |
| Stripe 3 paused | 6.0 s | 6.2 s |

On a real link, the fetch dominates. See the limits.

With 3 regions of 4 stripes, 1M values and 6 Mbit/s, a hub served again 6.1 s after one stripe's disk was wiped, against
12.9 s with equal shares. Those are single runs of the lab on a busy machine, and include 1 s without the process.

## Restarting one hub after another

`pytest tests/cli/test_stopping.py -k rolling -rP` restarts every process of 3 regions, with 6 sites and a beat of
0.3 s, on loopback on a shared 32-core machine:

| | Longest gap between versions | Receipted deltas that were lost |
|---|---|---|
| 1 stripe | 0.33 to 0.45 s | 0 of 195 |
| 2 stripes | 0.40 to 0.43 s | 0 of 391 |

Each row is three runs, on commit `b76baea` or earlier. The lab's recovery times say what a crash costs instead.

## Scale

Measured runs with many regions, sites and machines.

**Every figure on this page was measured on commit `b76baea` or earlier, and not again.** Those releases had no whitening,
other pacing, fewer threads and more copies of the model, so losses, CPU and memory now differ. Performance
and sizing have today's.

### Many regions

```sh
make all && bench/run regions scale    # 6 minutes; needs about 16 free cores
```

Real hubs behind the emulator, on one 32-core AMD EPYC virtual machine: 10M values, 7.7 Mbit/s, round trips of
80 to 200 ms, 0.1% loss, one synthetic site a region and the fastest beat. One run of 75 s each, less its first 20 s. The
checker found no broken promise.

| Regions | Period, s | Control on the worst link, out / in | Peak share of a budget | Goodput |
|---|---|---|---|---|
| 4 | 2.67 | 0.4% / 0.5% | 98.8% | 0.996 |
| 8 | 3.16 | 0.9% / 1.1% | 98.8% | 0.996 |
| 16 | 3.62 | 1.3% / 1.5% | 97.6% | 0.995 |
| 32 | 3.68 | 2.4% / 2.5% | 98.8% | 0.996 |

The period at 32 regions is 1.17 times that at 8. One central tier needs 57.4 s at 32, or 15.6 times as long. That is measured
through the same mesh and emulator, with the same 1.49 MB each way for each region, but only its transfers: it does no
arithmetic, has no replicas, and always has the next delta waiting.

Control traffic is every wire byte of the control connections, and any larger message: agreement, agendas, reports and
requests. It leaves out the headers of pieces and slices. With K stripes all of it falls in the head's share of the budget.

### Stripes on a thin LAN

```sh
.venv/bin/headwater-lab run scenarios/halvard.toml --out out/lan \
    --set lan.rtt_ms=5 --set lan.mbit_s=308 --set hub.stripes=4
```

The main job, with its regions' 400 Gbps scaled like its other links. One run each, with seed 1 and the same programs, on one
32-core AMD EPYC virtual machine where other work took up to 10 cores at times. Both also predate the outer momentum that grows with the
run. Neither broke a promise.

| | One process, no LAN | 4 stripes on the LAN | Goal |
|---|---|---|---|
| Busy and goodput | 0.990 | 0.994 | Kept |
| Final loss | 1.569 | 1.642 | Within 1%. **Missed**: it is 4.6% higher |
| Seconds to the target | 245 | 314 | |
| From a site's seal to its next model, p50 | 0.27 s | 1.02 s | |
| Round p50 / p99 | 0.81 / 0.98 s | 0.90 / 1.17 s | |
| Period p50 / p99 | 3.2 / 3.6 s | 3.4 / 4.0 s | |
| The largest process | 585 MB | 146 MB | |

Even at the 4 bits a value of that run, 12 sites' bytes take 0.42 s each way through four such links, which is a step. Sites never wait
for them, but train on older models. Sizing says how many stripes shorten that.

### 1,000 sites on one machine

```sh
.venv/bin/headwater-lab run scenarios/thousand-sites.toml --out out/thousand
```

Synthetic sites with 520,000 values, in 8 regions of 10 to 300, on hubs of 2 stripes. One run of 90 s on the same machine,
beside other work. It broke no promise. At 40 s, 300 sites of the two largest regions are killed, and start again together.

| Busy | Goodput | Round p50 / p99 | Longest round around the restart | All 300 had a model after | The largest process |
|---|---|---|---|---|---|
| 0.997 | 0.996 | 0.80 / 0.98 s | 1.2 s | 0.8 s | 70 MB |

### Chaos with stripes

`headwater-lab chaos --seed 1-100 --jobs 17` draws clusters of 1 to 4 stripes, many with spares. At `c5c8b71`, every seed kept
every promise.

### Separate machines

These use `headwater-lab hosts` on virtual machines with 4 GiB a core. Their traffic goes through tunnels that use
their own cores, and their processors differ by up to a factor of 2. Each figure is of one run, with 8 bits a value inside a region.

#### 1,000 machines

`scenarios/thousand-machines.toml`, at commit `419c196`: the 10M-value language model for 420 s, on 960 one-core sites in 8
regions. Each hub is 4 stripes and a spare, of 4 cores each, and a round is 6 steps. Between regions there were round trips of 80 to
200 ms, 0.1% loss and packets of up to 60,000 bytes. The cap of 7.7 Mbit/s was on each pair of regions, so only the hubs' own
pacing held a region's total to it.

48 sites were killed. The leader's first machine lost power for 27 s, and another region was cut off for 35 s. No promise was broken.

| | Measured | Goal |
|---|---|---|
| Busy | 0.996 | 0.98 |
| Goodput | 0.962; 0.846 in the region that was cut off | 0.93 |
| Period p50 / p99 | 3.68 / 9.1 s. The median is 1.15 times that of 96 sites | 1.25 times |
| Longest gap | 11.1 s | |
| Round p50 / p99 | 2.41 / 3.13 s | |
| Validation loss | 5.05 to 1.80, lower at each of 16 later points | Falling |
| Peak share of a budget | 97.9% | 100% |
| The busiest machine, a head | 53% of 4 cores, and 61% over its worst 5 s; 1.1 GB of memory | |
| The largest hub process | 407 MB of memory, 85 MB of disk | |
| A site's machine | 17% of its core at the median, 27% at most; under 0.5 GB | |

Ten times the sites did not train faster. The main job's target loss came at 393 s, where 96 sites then needed about 245 s.
That compares longer rounds and faults with none, and the learning rate was not raised for the larger batch.

#### A billion values

`scenarios/billion.toml` with `--set duration_s=150`, at commit `bd463b3`: 3 regions with a budget of 500 Mbit/s and no added delay.
Each has 5 stripes of 4 cores, and one synthetic site. The small run has a tenth of the values and of `step_ms`, for 30 s. Neither broke a
promise. The large vector is 4.4 GB, so its byte offsets pass 2^32, though not those within a stripe.

| | 110M values | 1.1B values | Ratio for each value |
|---|---|---|---|
| Period p50, which the budget sets | 1.31 s | 13.1 s | 1.00 |
| CPU of a hub's five machines, for each value and version | 44 ns | 52 ns | 1.19 |
| The largest stripe's memory | 1.1 GB | 9.2 GB | 0.82 |

The goal is at most 1.5.

#### Intake

`scenarios/intake.toml`, with `hub.stripes` at 1 and 4: one region whose sites send updates as fast as its hub answers. The goal is 3.2
times the intake from 4 stripes. It is **missed**.

| A stripe's machine | Sites, values | 1 stripe, M values/s | 4 stripes | Ratio |
|---|---|---|---|---|
| 4 cores | 30, 16M | 270 | 633 | 2.3 |
| 4 cores, 1 Gbit/s | 30, 16M | 86 | 227 | 2.6 |
| 1 core | 18, 12M | 82 and 86, on two of the four | 248 | 3.0 |

The slowest stripe sets a round's pace, and a round uses the links first one way and then the other. [The journal](separate-machines.md#intake)
has every run. In some, a one-core hub at full load took running sites for silent, and so broke P5. They predate
`b77061b`, which removes one possible cause. Leave a hub CPU to spare.

## Sizing

### Bits inside a region

Sites never wait for a round's bytes, but train on older models while they move. These are the extra steps to a fixed loss
in `headwater-study --values 1000000 --steps 352`, with `--lan-bits`, `--model-bits` and `--reply-steps`:

| `lan_bits` | `model_bits` | Steps until the model is back | Extra steps, seeds 1 and 2 |
|---|---|---|---|
| 8 | 4 | 1 | none: it takes 280 and 275 |
| 5 | 4 | 1 | 0.1%, 1.3% |
| 5 | 2 | 1 | 1.6%, 2.0% |
| 4 | 4 | 1 | 3.6% |
| 5 | 4 | 2 | 7.6% |

So on a thin network, add stripes first, and then set `model_bits = 2`, until the transfers fit a step.

### Memory

| What | Bytes for each of a stripe's values |
|---|---|
| The global model, its momentum, and the region's R, A and P | 20 |
| Staged updates | 0.64 for each site at 5 bits. With more sites than credit, about 12 in all |
| Six differences for sites that are behind | 3.1 at 4 bits |
| What the codec left of the slice that the hub owns | 4, over the number of regions |
| Pieces and slices on their way | About 0.9 at 1.2 bits |
| Sites that join | At most 0.5 |

Each busy core adds about 42 MB. A checkpoint and a reader take a few shards at a time. With the allocator's waste,
Halvard's job comes to 36 bytes a value. `bench/run stripe --values 110e6 --regions 3 --round-s 1.5 --checkpoint-every 2
--cores 6` peaked at 36.0 and 38.0 in two runs, where 37.7 is calculated. `lan_bits = 4` and `model_bits = 2` each save about 1.6.

### Measuring one stripe

```
bench/run stripe --values 500e6 --cores 1 2 4 8 16               # intake, as fast as it can go
bench/run stripe --values 200e6 --regions 8 --round-s 1 --cores 8   # cores and memory
```

Twelve sites replay coded updates of a transformer's matrices into a real hub, over loopback TLS. Use an idle machine with
twice the cores.

### Halvard's job, calculated

Nothing of this size was run. It has 8 regions of 12 sites, 10 Gbps between regions and 400 Gbps inside them. The step
at 70B is that at 13B, scaled by the model's size.

| Calculated | 13B, steps of 0.4 s | 70B, steps of 2.15 s |
|---|---|---|
| Period | 3.0 s | 16.3 s |
| WAN bytes a version, each way | 3.8 GB | 20.4 GB |
| Stripes needed, with 256 GB and 64 cores a machine | 11 | 11 |
| Memory of each of 16 stripes | 29 GB | 152 GB |
| Disk of each | 92 GB | 497 GB |
| Cores of each | 33 | 33 |
| Transfer with 16 stripes, up and down | 0.24 s | 1.3 s |

Most of those cores work on rounds, so a larger `round_steps` needs far fewer.

### Against runs

```
bench/run check-plan DIR...    # folders of finished runs of the lab
```

Each cell is calculated / measured, for the runs of Scale, which are of commit `b76baea` or earlier.

| Run | Period, s | WAN, MB a version |
|---|---|---|
| The main job | 3.03 / 3.23 | 2.92 / 2.98 |
| The same on a LAN, 4 stripes | 3.03 / 3.43 | 2.92 / 2.95 |
| 1,000 sites on one machine, 2 stripes | 0.80 / 0.77 | 0.152 / 0.135 |
| 4, 16 and 32 regions | 2.60 / 2.67, 3.25 / 3.62, 3.35 / 3.68 | |
| Separate machines: 110M values, 5 stripes | 1.38 / 1.31 | 84 / 77 |
| Separate machines: 1.1B values, 5 stripes | 13.8 / 13.1 | 842 / 752 |
| Separate machines: 120 sites a region, 4 stripes | 3.03 / 3.47 | 2.92 / 2.74 |
| 1,000 machines, with faults | 3.03 / 3.68 | 2.92 / 2.61 |

The period is within 13% and the bytes within 12%, but for the last run, since the calculation leaves faults out. Below
about 0.3 s, the period is underestimated by up to a quarter.

Cores are only a guide. Their constants are fitted to `bench/run stripe` on a machine with far more threads than cores,
where a CPU second does less, so they err toward more stripes.

With `history = 0`, the disk reaches its peak only for a moment, after three checkpoints. On that release, sampled every few milliseconds, a stripe of 2.5M
values peaked at 85 MB, where 84 is calculated. The lab samples once a second, so it reports less: 65 MB for that
stripe, and 296 MB against 336 for the main job.

## Regional rounds

`build/bin/bench-region` runs a region's tier and real clients over loopback TLS, with no global
tier. All sites join at once, steps sleep for 0.4 s, so a round should take 0.8 s, and one site is 1.5 times
slower. These are single runs of 8 to 25 s on a 32-core AMD EPYC that other jobs kept at a load of 20 to 50.
They were measured on commit `b76baea` or earlier, at 8 bits and without whitening. Sizing has today's costs.

| Options | Round, p50 | Head's CPU a round | Head's peak memory |
|---|---|---|---|
| `--sites 12 --values 10000000` | 0.81 s | 0.33 s | 319 MiB |
| `--sites 125 --values 1000000` | 0.80 s | 0.46 s | 110 MiB |
| `--sites 400 --values 1000000` | 0.80 s | 1.25 s | 128 MiB |
| The same with `--stripes 4 --restarts 300` | 0.80 s | 0.76 s | 63 MiB |
| `--sites 3 --values 250000000 --step-s 0.5` | 1.17 s | 2.17 s | 5,477 MiB |

When the 300 sites restarted at once, the last was back after 1.1 s and the longest round took 1.24 s.

To measure intake on separate machines, give all of them the same options and each its own `--process`. The
stripes count first, and then the groups of sites. Process 0 prints the values folded a second.

```sh
bench-region --print-authority > ca.pem     # Once. Copy it to every machine.
bench-region --authority ca.pem --stripes 4 --hosts h0,h1,h2,h3 --groups 2 --sites 16 \
    --values 20000000 --step-s 0.02 --slowdown 1 --process 0
```

On that machine and release, with each stripe pinned to one core, that gave 578M values a second, and 179M with one
stripe.

## The mesh

```sh
ninja -C build mesh_node headwater-wan && bench/run transport flood halve    # --help lists the cases
```

The mesh alone, through the emulator, on a 32-core AMD EPYC virtual machine with
Linux 7.3. Hubs waited for a core 20 to 45% of the time, and 2% in the `stripes` cases. One run each, on commit
`b76baea` or earlier, before handshakes were paced. Unless stated: 8 hubs, 7.7 Mbit/s, round trips of 80 to 200 ms, 0.1% loss. Shares are of the budget. The peak
is that of wire bytes over 5 s, on the worst link and direction. Delay is what a small message takes
beyond the path's own.

| Case | Load | Payload | Peak | Queue p99, ms | Delay p50 / p99, ms |
|---|---|---|---|---|---|
| `flood` | All to all | 87.9% | 97.9% | 55 | 29 / 74 |
| `flood-loss` | 1% loss | 86.8% | 98.5% | 60 | 28 / 339 |
| `wide` | Links 10x the budget | 89.0% | 98.1% | 5 | 1 / 5 |
| `gather` | Seven to one | 90.8% | 98.1% | 80 | 4 / 29 |
| `lone` | One to one | 86.0% | 93.1% | 20 | 2 / 19 |
| `thin` | 0.5 Mbit/s | 72.3% | 98.7% | 135 | 66 / 161 |
| `stripes-4` | 4 stripes a hub | 83.9% | 98.2% | 45 | 13 / 35 |
| `stripes-4-loss` | The same with 1% loss | 82.9% | 98.1% | 40 | 12 / 377 |
| `stripes-4-gather` | Seven to one, links 10x the budget | 84.2% | 98.4% | 5 | 1 / 1 |
| `regions-16` | 16 hubs | 86.1% | 98.4% | 70 | 33 / 87 |
| `100-mbit-loss` | 100 Mbit/s, 1% loss; may have been short of CPU | 70.6% | 86.9% | 45 | 6 / 241 |
| `gigabit-200` | 2 hubs, 1 Gbit/s, 200 ms, MTU 9000 | 92.4% | 98.2% | 35 | 16 / 163 |
| `gigabit-400` | The same at 400 ms | 93.8% | 98.7% | 25 | 20 / 121 |
| `gigabit-3-hubs` | 3 hubs at 200 ms | 88.6% | 98.1% | 35 | 43 / 179 |

The gigabit cases use the default socket buffer limits, and leave out their first 10 s.

The `versions` cases copy a version's traffic: 32 pieces to each peer, and then 32 slices that each
wait for a piece from every peer.

| Case | Payload at line rate | Median time |
|---|---|---|
| `versions` | 9.31 s | 10.88 s |
| `versions-loss` (1%) | 9.31 s | 11.23 s |
| `versions-small` | 2.33 s | 2.80 s |

| Case | What happened. No link passed its budget |
|---|---|
| `halve` | The hub's estimate followed within 3 s, and was back 7 s after the link. The other hub watched kept its own |
| `partial` | Messages between the cut pair went through a relay after 2.5 s |
| `pause`, `partition`, `one-way` | Messages flowed again 0.8, 1.2 and 0.7 s after the fault ended, and parcels within 2 s |

Many regions has the figures for whole hubs at up to 32 regions.

**CPU.** A hub's mesh uses about 7% of a core at 7.7 Mbit/s, and 50 to 60% at 1 Gbit/s each way.
`build/bench-bin/channel_bench` sends and receives 640 MiB/s of 64 KiB frames on one core, with about
half of the time in OpenSSL.

## Codecs

| `bits` | Codec | Bits a value | A zero stays zero |
|---|---|---|---|
| 32 | lossless | 32 | yes |
| 8 | block | 8.125 | yes |
| 2, 3, 4, 5 | block | 0.125 more | at 5 bits, and at 2 and 4 as hubs and sites use them |
| any other number below 4 | entropy | that average, within about 5%; at most 1.125 times it plus 112 bytes a frame | yes |

The entropy codec has far less error for its size, and the block codecs are 4 to 25 times faster.
`Encode` leaves what it missed in its input, to be sent with the next run. Values that aren't finite
give a run that `Inspect` refuses, and don't stay in that residual. `Inspect` takes any bytes, and a
run that passes is safe for `AddDecoded`.

The error's energy over the input's, from `build/bin/bench-codec-error`. This table and those under Speed were
measured on commit `b76baea` or earlier, before quiet stretches, the 5-bit codec and the entropy codec's raised levels.

| `bits` | Gaussian | Student's t(3) | Rows of log-normal size |
|---|---|---|---|
| 0.25 | 0.81 | 0.54 | 0.29 |
| 0.5 | 0.63 | 0.39 | 0.16 |
| 1 | 0.36 | 0.22 | 0.068 |
| 1.5 | 0.19 | 0.12 | 0.032 |
| 1.9 | 0.11 | 0.073 | 0.018 |
| 2.5 | 0.050 | 0.033 | 0.0076 |
| 3.5 | 0.012 | 0.0083 | 0.0019 |
| 2 (block) | 0.31 | 2.7 | 0.32 |
| 3 (block) | 0.056 | 0.37 | 0.057 |
| 4 (block) | 0.012 | 0.063 | 0.013 |
| 8 (block) | 0.000043 | 0.00019 | 0.000044 |

### Speed

Milliseconds for 10M values on one core, from `build/bin/bench-kernels` on a 32-core AMD EPYC virtual
machine with AVX-512, while all its cores were busy. In brackets is the ratio to a `memcpy` that
reads and writes as many bytes.

| `bits` | `Encode` | `AddDecoded` | `Inspect` |
|---|---|---|---|
| 0.25 | 33 (8.2) | 10 (2.4) | 7.5 |
| 0.5 | 45 (10) | 16 (3.7) | 13 |
| 1 | 66 (15) | 24 (5.7) | 22 |
| 1.5 | 82 (20) | 31 (7.5) | 29 |
| 2.5 | 114 (27) | 45 (10) | 41 |
| 2 (block) | 4.4 (1.0) | 2.6 (0.6) | 1.7 |
| 3 (block) | 4.6 (1.1) | 2.9 (0.7) | 1.7 |
| 4 (block) | 4.8 (1.1) | 3.1 (0.7) | 1.8 |
| 8 (block) | 4.8 (1.0) | 3.3 (0.7) | 1.6 |
| 32 | 8.9 (1.5) | 7.9 (1.3) | 4.5 |

`Inspect` decodes every value but reads only the encoded bytes, so it is at least twice as slow as a
copy of those, and hundreds of times for the entropy codec.

| Kernel | Time |
|---|---|
| `AddScaled` | 3.6 (0.6) |
| `Subtract` | 5.6 (1.0) |
| `Scale` | 2.0 (0.5) |
| `SumOfSquares` | 2.1 (1.1) |
| `OuterStep` | 6.8 (0.7) |
| `Widen`, `Narrow` | 2.9 to 3.4 (1.0 to 1.1) |

`OuterStep` sets a denormal momentum to zero.

## Commands

`bench/run commands` makes a ledger of 300,000 versions with a delta from every region in each, and trains 1,000
sites in one region. Three hubs run on loopback, and the others hang. These are medians of 5, or single runs
where marked, on a 32-core AMD EPYC virtual machine that other work kept fully busy. They were measured on commit
`b76baea` or earlier, when a ledger's entries were smaller.

| | 8 regions | `--regions 32` |
|---|---|---|
| `status`, with or without `--json` | 0.34 s | 0.34 s |
| `status --region`, listing 1,000 sites | 0.04 s | 0.03 s |
| `ledger`, and with `--version`, `--delta` or `--site` | 0.04 s or less | 0.05 s or less |
| `verify`, of a tiny model | 0.34 s | 0.93 s |
| The whole ledger, as text and as JSON (single) | 0.86 s, 1.1 s | 2.4 s, 3.3 s |
| A hub's restart, until it serves (single) | 1.2 s | 2.7 s |
| Its memory then, and at the peak of its start | 56 MiB, 148 MiB | 60 MiB, 368 MiB |

## Floods of connections

Besides the model and the uploads that it has given credit for, a site's connection can make a hub hold
about 0.3 MiB of buffers, and on a stripe other than the head one early chunk as well. So, calculated, one named site
can cost up to 1.5 GiB at the head and 8 GiB at another stripe. A crafted hello takes many times its size once parsed:
these limits stop accidents and strangers, and a site that means harm has to be revoked.

A peer without a credential gets the hub's certificate, which names the run and the region, and nothing else. An
unfinished handshake holds at most about 200 KiB, so strangers can hold 50 MiB and 256 descriptors on a port. A
flood from one address pushes out only itself. It can still use up CPU or the link, so let a firewall admit only
the run's machines.

`pytest tests/cli/test_credentials.py -k capped -rP` runs a hub with 512 MiB and 1,024 descriptors. New sites
join and versions advance throughout. The figures are of commit `b76baea` or earlier.

| Load | The hub's peak memory |
|---|---|
| One site | 18 MiB |
| 3,600 strangers on two ports: silent, speaking HTTP, or stopping inside the longest handshake | 62 MiB |
| Then a site that begins 100 headers of 16 MiB | 75 MiB |

## Restoring after a spike

In one run of the example's GPT on 4 sites, all had 75 times their peak rate for a minute. The alert's condition held after 1.2 s. After the restore
that it named, the validation loss was within 0.7% of an unbroken run's at 600, 900 and 1,200 steps, counting those that the model holds. Compare:

```sh
export PYTHONPATH=python:lab:tests/python:examples/gpt
python bench/client/restoring.py; python bench/client/restoring.py --broken-s 0
```

## The main job at 7ea7546

These runs are later than the rest of this page. They had no limit inside regions.

Here commit 7ea7546, `plain`, takes turns with commit b76baea, on seeds 1 to 3 and an idle Zen 3 machine. The period is the median, and the
other columns are of the worst run.

```console
$ bench/run main-job b76baea plain
         seconds to target  busy   goodput  period  p99  of budget
b76baea  256 240 244        0.954  0.954    3.2     3.6  0.991
plain    108 107 110        0.976  0.970    3.2     4.3  0.988
```

The job nearly fills 32 cores, and a site that waits for a core is not busy. The first whole system has one run:

```console
$ bench/run main-job 2b779bf --seeds 1
         seconds to target  busy   goodput  period  p99   of budget
2b779bf  487                0.988  0.988    11.0    11.4  0.987
```

In `halvard-faults.toml`, sites die and the leader crashes. The target is passed before that scenario's later faults.

```console
$ bench/run main-job faults
        seconds to target  busy   goodput  period  p99  of budget
faults  116 108 110        0.962  0.951    3.2     6.9  0.992
```
