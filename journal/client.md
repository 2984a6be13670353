# The site library

## The problem

The training thread may lose under 1% of its time: 16 ms a round, at 10M values, 400 ms steps and a round
every 4 steps. The stand-in runs 96 sites on one machine, so the scarce thing is memory bandwidth. The
client may hold 3 fp32 copies of its range.

## What runs on the training thread

Bytes moved per value and round, calculated. Only the last was built.

| Option | Training thread | fp32 copies |
|---|---|---|
| The rule as written: keep b and P; `d = Q(x - b); b += d`, then `x = P + (x - b); b = P` | 13 + 20 | 2 |
| Copy x for a background seal, and merge as above | 8 + 20 | 3 |
| Keep P and the codes; seal in the background, in place; `x += ΔP - d` from the codes | 10 | 1, and codes |

b is never stored, since it is P plus the updates that no model has settled. The seal needs no copy of x,
because the forward and backward passes only read the parameters. They do write to buffers, so those alone
are copied.

A model says which of the site's updates it holds, and the merge subtracts exactly those. The rule as written
would drop a late update from x for a round, and then bring it back.

A loop that stops stepping would queue model differences without bound. Past three they are summed into one
lossless vector. Dropping the connection would bound them too, but would remove a site that is merely slow.

Keeping two spare vectors of codes each way, and the last update until the next, took a bf16 site to 3.13
copies. With one spare, and the update released once a model settles it, it holds 2.63.

## Narrow types

A bf16 weight near 1 moves in steps of 0.008, which can be far more than a round's change. Rounding at each
merge would lose such changes, and the next seal would send the loss back as progress. So each narrow value has
an fp32 remainder, which is one of the 3 copies. Integers add the rounded change and don't pass through fp32,
which would alter any above 2^24.

## Ranks

Each rank has its own connection, so models and calls reach them at different moments. DDP replicas that
merged at different steps would differ. `Step` is therefore split into `Plan` and `Step`, with an all-reduce
between them. It is the caller's, so the library links no collective library. A refusal travels as the
update's number and is combined by maximum: a count of refusals would stay unequal for ever after one rank
missed a receipt.

## Python

- Optimizer hooks leave the loop's body alone, and get skipped steps and accumulation right with no code.
- Counting tokens in a forward hook was rejected unmeasured: `torch.compile` would trace the hook, and not
  every loop calls `forward`. Sites count steps unless they set `tokens_per_step`.
- Events cross to Python through a queue. A callback that took the GIL on the link's thread would let a busy
  interpreter stop the heartbeats.
- The first version moved the scheduler once, at joining. A site at half speed would then still be at half of its peak
  rate when the others reached zero. `catch_up` is explicit because some schedulers raise when they are stepped
  past their end.
- The CUDA path is in [device](device.md).

## The GPT against DDP

Headwater's runs are `scenarios/gpt.toml` with one
seed, on a machine that other jobs loaded 2 to 7 times over. Starved runs trained on fewer tokens.

| Run | Tokens | Loss |
|---|---|---|
| One site alone, rate 0.004 / 0.008 | 0.3M | 2.306 / 2.372 |
| DDP, 96 rows (the 12 sites' batch), rate 0.008 / 0.016 | 3.5M | 1.758 / 1.863 |
| DDP, 32 rows, rate 0.004 / 0.008 / 0.016 | 3.5M | 1.587 / 1.614 / 1.659 |
| The design's outer rule, about 6 steps a version | 3.5M | 2.396 |
| beta = 1 with a large look-ahead, two runs | 3.4M / 3.5M | 2.272 / 2.394 |
| The same, inner rate 0.002 | 3.4M | 2.281 |
| The same, a 4 s beat | 3.4M | 2.223 |
| A 4 s beat, inner rate 0.008 | 2.7M | 2.304 |
| A 4 s beat, eta 0.9, mu 0.75 | 2.9M | 2.575 |
| The rule with a warm-up and beta = 0.7, 4 steps a round | 3.5M | 2.202 |
| The same with 2 steps a round, which is the default, on a calm machine | 3.5M | 2.096 |

With the design's rule, twelve sites did worse than one. The guess that a faster link could only help was
wrong. DDP's best setting is at the edge of its sweep, so the true gap may be larger.

To find where the gap comes from, we ran the same 12 sites in one process in virtual time, with no codec
(one seed; a throwaway script):

| In virtual time | Adam's beta1 | Inner rate | Loss |
|---|---|---|---|
| The product's rule and delays | 0.9 | 0.004 | 2.187 |
| All 12 averaged every 2 steps, with no delay | 0.9 | 0.004 / 0.012 | 2.086 / 1.985 |
| Outer gain 3.5 in place of 1.6 | 0.9 | 0.004 | 2.402 |
| Outer gain 1.2 | 0.9 | 0.008 | 2.113 |
| The product's rule and delays | 0.6 | 0.006 / 0.012 | 1.966 / 1.973 |
| The product's rule and delays | 0.3 | 0.008 | 2.075 |
| One site alone | 0.6 | 0.004 | 2.233 |
| DDP, 96 rows | 0.6 | 0.008 | 1.653 |

The first row is no better than the real runs, so no bug or codec is to blame. The second shows that a perfect network
would leave most of the gap to DDP on the same batch. The rest is the price of averaging
after AdamW has normalized a noisy 512-token gradient, where DDP averages before. We guessed that a higher
outer gain would make up for it, and it made things worse. A lower beta1 looked like a fix for stale
momentum, but it helps DDP too. Sites with real batches have far less noise, which is untested here.

## Stripes

**Finding a head that moves.** Dialing addresses one after another costs the 3 s dial timeout for each dead
machine. Dialing all at once multiplies handshakes by the number of machines, just when every site of a region
redials. So dials are staggered by 250 ms and paced to at most 20 a second, however many addresses there are.
Only handshakes race: two Hellos could reach one head under two names. Neither rejected option was built.

A reader first stayed with any process that answered. A head that is cut off from its machines answers "not
yet" for ever, while a spare serves. Now such an answer sends the reader round the other addresses.

**Parts out of order.** A stripe's part of the next model may come before another's part of this one. Keeping it
would need a second vector of codes, so that connection is left unread, and TCP holds the stripe back.

**Reading one version.** Asking the stripes that are behind to catch up need not end: when versions come
faster than answers, they overshoot in turn. Having stripes keep old versions would cost a copy each. So after
an overshoot, all are asked for a version that is yet to come, twice as far ahead each time, and each copies
it as it makes it. If the run has stopped, they answer after 2 s with what they have, and then they agree.

## Past 2^32

`tests/big` reads and exports a model of 2^32 + 2^22 values, passes it through the 8-bit and entropy codecs as
one run, and stores a shard of over 4 GiB. `tests/client` has a real site that holds 200 values at about 28
billion, in a layout of 70 billion. No whole hub ran at these sizes.

None of them found a narrowing. Nor did clang's `-Wshorten-64-to-32` on `src/`: what it reports are counts of
entries, connections and the like. What did break was limits:

- The reader held the flat vector, grown by doubling, and then the tensors. It now fills the tensors as values
  arrive, and digests as it goes. Reading and exporting that model peaked at 1.001 copies.
- The mesh dropped any parcel larger than its queue, which may be 256 MiB. A checkpoint's shard at 13 billion
  values is 406 MB (calculated).
