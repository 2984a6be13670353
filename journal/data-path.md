# The hub's data path

## The roofline

A region of Halvard's job takes in 12 updates of 13B values every 0.8 s, and sends as many models back. From the kernels'
speeds on an idle core, TLS needs 81 cores, the fold 37 and the wide-area codec 26: about 145, before whitening. The goal
was 240. But no machine could have used them, as the work was capped at 4 threads or 1, behind one lock a stripe.

## The bottlenecks, as they moved

| What limited it | What was done |
|---|---|
| Passes on 4 threads, mixing and checking on 1 | One pool on all cores, where a round's work goes first |
| Scratch of a whole shard, 203 MB at 13B, made anew for each mix | Tiles of at most 65,536 values. They are the entropy codec's frames, so no stored byte or digest changed, as smaller shards would have needed |
| One lock over a stripe, and no fold during a seal | A lock for each tile. A fold that reaches a tile first seals it itself, so neither waits for the other |
| Twelve passes over the sum, one for each update | One, with the sums in registers |
| A credit of 8, so that 12 sites were summed in two batches through a whole vector | Credit by bytes |
| Four socket threads | As many as the stripe's size needs |
| Then | Nothing stood out: TLS and the kernel take about 40%, whitening 20%, the global tier 24% |

With `bench/run stripe --values 110e6 --regions 3 --round-s 1 --bits 4`, intake went from 403M to 1,088M values a second,
and CPU from 43 ns a value and round without whitening to 33 to 35 with it. That would be about 550 cores for Halvard, so
**the goal of 240 is not shown**. The machine had 4 to 6 runnable threads for each core, so these are upper bounds.
At the default of 5 bits, with 6 threads a core, a run took 42 ns.

The main job fills a 32-core Zen 3, so there every core that a hub saves is time. In single runs at 4 bits both ways, its worst
hub took 191 s of CPU in 150 s and sites were busy 0.957. At 8 bits those were 257 s and 0.874. **The goal of 0.98 is missed.**

## Second pass: instructions and trips to memory

A profile of the main job on an idle 32-thread Zen 3 gave sites 19.2 threads, hubs 10.5 and 1.1 idle. By our count its passes
ask for about 100 GB/s, half of it the stand-in's, so we took bytes moved as seriously as instructions. That is a guess: the
machine has no counters. Kernels were timed in the cache, as the least of many runs on a loaded Zen 5, whose AVX2 code is in brackets.

| Change | Gain by itself |
|---|---|
| Blocks are unpacked as bytes, four times as many to a vector | Checking an update: 0.099 to 0.051 ns a value (0.158 to 0.062). Summing 12: 1.12 to 0.60 (1.96 to 1.01) |
| The steps of 16 blocks are found before any is coded, so their divisions overlap | Encoding: 0.30 to 0.21 (0.48 to 0.40) |
| Whitening's two large products are in 16-bit fixed point, in place of bf16 or fp32 | The inner loop is 1.94 times as fast as fp32 with VNNI (1.55). That equals bf16, which only new AMD cores had |
| A panel takes its sums piece by piece, and three passes over the mean are gone | From about 136 to 72 bytes moved for each value, by count. A thread's scratch is halved |
| Strips have a spare row, and passes prefetch | Taking and finishing a panel fell from 1.4 to 0.8 times the products' time (0.5 to 0.3), in single noisy runs |
| A site adds a model's difference to P during its next overlapped seal | 20 bytes moved for each value and round in place of 24, by count |

Fixed point scales each row or column to a length of 32,000, so no sum can overflow 32 bits, and typical values keep 12 bits.
Rows are first divided by their lengths, or a short row would vanish beside a long one. The rounding is far below the LAN
codec's noise. It would show in a lossless update of rank one, where the inverse raises it to about the signal's size (calculated).
With Highway's vector type, GCC 12 copied every sum in each turn of the loop, and the first version was slower than fp32.
It also looked a `thread_local` up again inside the innermost loop.

All together, with the cheaper [whitening](whitening.md) that came at the same time, in single runs on the Zen 3:

| | Before (`1376918`, 30 s) | After (`304770a` and the site's change) |
|---|---|---|
| Threads of hubs, of sites, and idle | 10.5, 19.2, 1.1 | 8.2, 18.0, 4.0 |
| Busy (goal 0.98) | 0.902 | 0.967 |
| From a seal to its model, mean | 0.53 s | 0.37 s |

Seed 1 then reached the target in 109 s. Of each step's 400 ms, 9 go to the library's calls and 5 to waiting for a core.

`bench/run stripe --values 200e6 --regions 8 --round-s 1 --cores 8` took 37.9 ns a value and round there, or **615 threads for Halvard,
against a goal of 240**. It leaves out the decoding of other regions' pieces, about 0.3 ns. The goal is 14.8 ns, and these are the kernels' own times:

| ns a value and round | Zen 5, in the cache | Its AVX2 code |
|---|---|---|
| AES-GCM on 14 bytes, with OpenSSL 3.0, at 4 GB/s (assumed; 2.6 under load) | 3.5 | 3.5 |
| Whitening's 400 multiplications | 2.1 | 6.6 |
| Checking and summing 12 updates | 1.2 | 1.8 |
| The entropy codec: 1.1 encodings and 5 decodings in 3.8 rounds | 2.9 | 2.9 |
| In all, before any copy, system call or trip to memory | 9.7 | 14.8 |

So the goal is out of an AVX2 processor's reach with this rule and protocol. What would still gain: a newer OpenSSL, which has
AVX-512 code for AES-GCM (11 GB/s with 4.0.1 against 2.6, by `openssl speed` on the loaded Zen 5), and an entropy format that decodes in vectors.

## Third pass: what a stripe pays for being a process

Twelve stripes took 15.8 cores for the main job's 8 hubs, where single processes took 7.2. We profiled one region of 12 sites on a loaded Zen 5.
The load changes these figures by a quarter from run to run, so read them as shares.

| Cores, by thread | One process, before | 12 stripes, before | 12 stripes, after the first four changes below |
|---|---|---|---|
| Links between the hub's machines | 0 | 0.48 | 0.20 |
| Sites' sockets | 0.25 | 0.38 | 0.28 |
| Folding, coding and applying | 0.36 | 0.42 | 0.43 |
| The control thread | 0.04 | 0.12 | 0.15 |
| In all | 0.68 | 1.57 | 1.17 |

A hub of 12 stripes took 0.76 cores while it only waited for version 0. Each of its 132 links carried 32 frames a second: an unchanged stance, and heartbeats both ways.
In a run of three regions, the mesh's threads took another 0.19 cores. The fsyncs that we had suspected were about 1%.

| Change | Gain by itself |
|---|---|
| A link between machines beats ten times in its silence limit, and only if it sent nothing else | Most of that thread's fall from 0.48 to 0.20 cores, at `takeover_s = 5`. A shorter limit gives some of it back |
| OpenSSL 3.5 | AES-GCM goes from 3.2 to 13.8 GB/s, and its library from 18% to 6% of a large stripe. The fast code needs AVX-512, which Zen 3 lacks |
| We read ahead in place of OpenSSL, and wait before a read that would find nothing | Not measured alone. Copies fell by about a quarter in a large stripe's profile |
| A small worker has one socket thread, and a thread's connections tick together | Not measured alone |
| Polls every 50 ms in place of 20, and no heartbeats on a busy data connection | Not measured alone. About 0.1 cores a hub, by count |
| A first chunk is read into the pool's buffer. On a small stripe nearly every chunk is a first | One copy less of each update, by count |
| Tiles are copied with `memmove`. GCC 12 made a scalar loop of `std::ranges::copy` | 0.39 to 0.04 ns a value in the cache |
| Digests use the widest vectors | 16 to 61 GB/s in the cache, and 15 to 16 from memory |

The main job on a Zen 3, with seed 51 and `takeover_s = 5`, in **one run each**. Cores are from seconds 50 to 90.

| | Seconds | Busy | Period, s | Cores: hubs, sites |
|---|---|---|---|---|
| 12 stripes, 1c3bcbb | 158.1 | 0.806 | 3.9 | 15.2, 14.4 |
| 12 stripes, with these changes | 127.8 | 0.953 | 3.8 | 11.4, 16.2 |
| One process, 1c3bcbb | 113.9 | 0.974 | 3.2 | 7.4, 17.9 |
| One process, with these changes | 111.7 | 0.978 | 3.1 | 7.1, 17.2 |

The first run's host was short of cores, and 2d58fcf took 138 to 147 s, so the table overstates the gain. **Stripes cost 1.14 times, and the goal of 1.05 is missed.**
They still add 4.3 cores and 0.7 s of period.

`bench/run stripe --values 60e6 --regions 8 --round-s 1.2 --cores 4` ran with all its processes on the same 4 cores of the loaded Zen 5:

| ns a value and round | The hub kept its pace | The machine was overloaded, and rounds took 1.8 to 7 s |
|---|---|---|
| 2d58fcf | 24.2 | 39.4, 43.2, 53.6 |
| Just before these changes | 21.7 | |
| With them, on OpenSSL 3.0 | | 25.1, 31.0, 48.2 |
| With them, on OpenSSL 3.5 | 17.9 (the first four), 17.6 | 21.8 |

That is 0.73 of 2d58fcf, and the goal of 18 ns from 29 asks for 0.62. It needs a run on an idle machine. Of the 17.9 ns, the kernel and copies take about 7, against a floor of 3.6.
TLS takes 1.3 against 1.0, and our own code 9.2 against 5.8. Its largest parts are whitening's products (1.8), summing (0.8) and the wide-area coder's two kernels (1.0).

Not built:

- **A pool for models' chunks.** Their page faults are about 2% of a large stripe.
- **Folding and encoding in one pass** would save about 1%.
- **Our own TLS records** would save two copies, but we would own cryptographic code.
- **OpenSSL 3.5 in the wheel.** A Python process may have loaded an older libcrypto for all to use, and our libssl could then mix the two. So only programs get it, through their library path.

## Intake

On the idle Zen 3, `bench/run stripe --values 500e6 --cores 16 --rounds 5` took in 4,846M values a second, in one run. It kept 15.6 of its 16
threads busy at 38.7 ns a value and round, against 37.9 on 8 threads with 200M values. So no serial part shows. **The efficiency against one
core is not measured**: those runs lost their sites, which the benchmark now prevents, or ran out of time, as did one on 4 cores and a second on 16.

## Options that lost

- **Waking a reader only for a whole chunk** (`SO_RCVLOWAT`). The hub takes unread bytes as a sign that it is the slow one, so a
  site that died inside a chunk would not be seen to be silent. Not built.
- **TLS in the kernel** could not be tried, as our kernels lack it.
- **oneTBB.** Its workers spin before they sleep, and a hub shares its machine in every test. It would also go into the
  client's wheel. The pool is one small file. It was not measured against TBB.
- **A socket thread for each core.** For 10M values, 1, 2 and 32 threads took 9.7, 10.1 and 10.7 s of CPU in 15 s, and 485,
  500 and 604 MB.
- **Swapping A for an empty vector at a seal.** It needs no order among tiles, but costs up to 4 bytes a value.
- **Decoding a slice once.** It is decoded to check it before the vote, for the preview, and to apply it. Keeping the values
  costs 4 bytes each. Fusing the first two would save 0.3 ns a value and round, under 1%, and put the vote behind the preview.
