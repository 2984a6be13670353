# A codec whose error is only noise

## The problem

The [entropy codec](codec.md) rounds small values to zero, so what it held back was real work, and a reboot lost it. We wanted a run that
decodes to its input on average, for every input. What the sender keeps for feedback is then noise, and can be dropped at any time.

A subtractive dither does that. The sender adds a random number before it rounds, and each receiver subtracts the same number. The error is uniform
over one step, whatever the value was. The price is that a zero costs bits and gets noise too, so the step must follow each block's own size.

## The format

| Question | Choice | What we didn't take |
|---|---|---|
| Entropy coder | Huffman codes on symbols of 4 or 2 values, in four streams | Vector rANS needs a gather for each 16 values, an `Expand` that Highway 1.0.3 lacks, and 64 bytes of states for each frame. Not built |
| The dither as context | The values of a symbol take the classes of the dither's size in turn, and each digit goes in its class's field. So one table serves | No context costs about 0.08 bits at 1.2 (calculated). One dither for a block would correlate its errors |
| A block's scale | Its mean magnitude, to a power of the root of 2 | The root mean square overflows, and one outlier moves it more |
| Models | 32 fixed ones. A table has each symbol's length under all of them, so one vector addition for each symbol finds the best exactly | Tables in the frame, which short frames can't afford |
| A few zeros in a block | The map names each, for about 10 bits | |
| Many zeros | Stochastic rounding for that segment: the same bytes, with the dither not subtracted | A mask. With half zeros it alone takes 1 of the 1.2 bits. Rounding has a noise of 0.37 there |
| Quiet tensors and rows | A block is cut at seams, and around the stretch with the best likelihood at a far lower scale | One best cut missed 32 quiet values that straddled two blocks, whose noise was 80,000 times their energy. It is now about 1 |
| The step | Found by trials on an eighth of the frame, or all of an uneven one, each with a dither of its own | A step chosen on the real dither would bias the errors. So the room has slack, and only an overflow makes a second attempt |

A cell has the error's energy over the input's, for one run and for the sum of 60 runs with feedback (`bench-codec-error`).

| Bits | Gaussian | Student's t(3) | Uneven rows | Bits above the ideal entropy, Gaussian |
|---|---|---|---|---|
| 0.5 | 2.86, 123 | 2.62, 126 | 1.67, 72.7 | 0.05 |
| 0.8 | 1.04, 14.7 | 0.874, 17.1 | 0.509, 9.43 | 0.06 |
| 1 | 0.628, 2.19 | 0.504, 1.57 | 0.28, 0.926 | 0.05 |
| 1.2 | 0.413, 0.702 | 0.32, 0.601 | 0.172, 0.283 | 0.06 |
| 2 | 0.112, 0.125 | 0.0795, 0.0909 | 0.0367, 0.0407 | 0.07 |
| 4 | 0.00638, 0.00645 | 0.00453, 0.00447 | 0.0015, 0.0015 | 0.06 |
| 8 | 2.63e-05, 2.64e-05 | 1.85e-05, 1.82e-05 | 5.47e-06, 5.52e-06 | 0.06 |

The last column includes the map and the headers. Sizes were from 1.6% under their target to 1.6% over it, and the hard cap is about 3% over it for such a shard at 1.2 bits.

## Speed

Nanoseconds a value on one core of a busy Zen 5, for 10M values from memory (`bench-kernels`), and in brackets for one shard in the cache.

| | 1 bit | 1.2 | 2 | 4 | 8 |
|---|---|---|---|---|---|
| Encode | 2.1 (1.2) | 1.9 (1.2) | 2.8 (1.3) | 2.3 (1.4) | 2.4 (1.5) |
| Decode and add | 1.0 (0.57) | 1.2 (0.61) | 1.5 (0.79) | 1.3 (0.80) | 1.5 (0.87) |
| The old codec: encode, decode | | 4.5, 1.8 | | 0.42, 0.26 | 0.43, 0.33 |

These are from before uneven frames were tried whole, which adds one pass of the entropy coder to their encoding.

A pass that reads and writes each value takes 0.23 ns from memory, which is the roofline. In the cache, decoding a chunk of 128 takes about 300 scalar and 200 vector
instructions, or about 0.3 ns a value if they overlapped fully (estimated). So decoding is 2 to 5 times from the limit. At 4 and 8 bits the block codecs ran at the roofline, so fast links now cost more CPU.
They get about half the noise for it.

| Change | Effect |
|---|---|
| Two chains of Huffman codes at a time, with fewer instructions | Worse: 0.94 ns for 0.80 at 4 bits. Four chains stayed |
| Bit sets for a block's zeros | Encoding half zeros fell from 6.2 to 1.6 ns |
| Left | Finding quiet stretches is scalar. If every block has one, encoding takes 9 ns |

## Feedback

| Rule | Why |
|---|---|
| The rest is fed back with at most twice the squares of [work that counts](residuals.md#a-rest-waits-for-its-verdict) | The noise of a huge delta would drown the next. And a tile whose work ends is still at once |
| Below 1 bit only a part was fed back. [Slower feedback](echo.md) has replaced this | At 0.6 bits the stand-in ended at 1.845 with about 0.5 of it, 1.841 with 0.25, and 1.892 with all. The limit was first 1.1 bits, which leaked noise at 1.2 once loud blocks took more bits |
| A value with no work in a busy block loses its rest | It would take on the block's noise for ever. It is still after one more run |
| Idle blocks take turns, loudest first, at one for two busy ones | A row that moved once ends nearly exact, and rows that move keep two thirds of the bits |
| Half feedback where sites undo the noise | See below |

Feedback is worth 0.03 of loss on the window model: 1.906 with all of it, 1.915 with 0.7, and 1.940 with none.

**Sites that converge within a period undo the noise themselves.** Feedback then takes it back a second time, and the two ring. The old cure was to decode to centroids, which is biased.

| Final loss | Old codec | All feedback | None on the alarm | Half on the alarm | Also at the start and in long periods | And the owner's rest in the closing step |
|---|---|---|---|---|---|---|
| Bowl, 2 regions, 24 steps a version | 0.00167 | 4.6 | 0.00181 | 0.00162 | | 0.00161 |
| Bowl, 3 versions of 200 steps | 0.090 | 3.4 | 3.4 | 3.4 | 0.54 | 0.064 |
| Window, 24 steps | 1.942 | 1.937 | | | 1.950 if it were halved | |
| Window, 48 steps | 1.991 | | | 1.987 | | 1.966 |
| Window, 200 steps | 2.123 | | | 2.187 | | 2.110 |

The [alarm](ringing.md) comes some versions late, so the first versions, and periods over 32 steps, don't wait for it. We had expected that to cost language models, but at long periods it helps them too.
Half is not enough for sites that would undo all the noise at once: a model of that barely fades at 1.2 bits. The pull of at most 0.5 keeps real sites from it.

**Very short versions ignore the alarm.** A model that merely overshoots raises it too: a noisy bowl's alignment fell to -0.29. But sites can undo only the noise
that the pull shows them, which is about a quarter at 6 steps a version. The half that wasn't fed back then piled up. Through real hubs, at about 5 steps a version,
that bowl ended at 0.0042 to 0.0054 in three runs. It now ends at 0.0023 to 0.0036 in seven, and at 0.0022 under 0.2.0. Three of the seven came before the condition on bits.

The limit of 6 steps comes from the study's stiff bowl, with two regions at twice the rate, and no decay of the rate. Its least loss is 0.0016.

| Steps a version | 4 | 6 | 8 | 10 | 12 |
|---|---|---|---|---|---|
| Half on the alarm | 0.0016 | 0.0016 | 0.0016 | 0.0016 | 0.0016 |
| All feedback | 0.0016 | 0.0016 | 0.0068 | 0.72 | 5.2 |

We first went by the steps alone. But at 0.9 bits and 6 steps, one region rang up to a loss of 1.9. So the alarm still counts if any delta or step has under 1.2 bits,
and under a user's own rule, which has no pull. From 7 steps up, an overshoot still halves the feedback. A share of 1 less the pull might suit every period, and wasn't tried.

**Closing deltas can go.** On eight jobs of 50 and 100 steps, sending every rest at the end gained 0.000 to 0.005. The owner's rest is the larger part, and the closing step carries it for nothing.

## Bits for loud blocks

At first each block got equal bits. The old codec had one step for a frame, and beat that where most rows hold only weight decay or a momentum's tail. Now up to 15% of a frame's bits
lower the loudest blocks' steps toward one level. More would bring the quiet blocks under 1 bit, where their noise doesn't fade. These are means of two seeds, but for the stand-in's one.

| | Old codec | Equal bits | 15% | 25% |
|---|---|---|---|---|
| Rare words | 0.2944 | 0.2995 | 0.2962 | 0.2957 |
| Own words | 0.0623 | 0.0642 | 0.0634 | 0.0638 |
| Curves, 2 regions, 24 steps | 3.2e-5 | 4.2e-5 | 2.9e-5 | 3.0e-5 |
| Stand-in | 1.749 | 1.730 | 1.735 | |

A change to at most 16 values by themselves gets a step that is 8 times finer. Without that, ten values of 0.01 beside busy ones arrived 50% off.

## Thin links

The stand-in on links of half the rate, at equal bytes. At 0.5 bits even an ideal entropy coder would leave this dither 2.3 times the signal's energy (calculated).

| Old codec, 0.6 bits | 0.6 bits | 0.8 bits, 1.33 times the period | 1 bit, 1.67 times | 1.2 bits, twice |
|---|---|---|---|---|
| 1.787 | 1.845 | 1.774 | 1.765 | 1.772 |

So a thin link should shed bits down to about 0.9, and then take a longer period. Sketches keep the entropy codec. They need no unbiased runs, and they go far below 1 bit, where it has
a small part of the dither's error.

## Losses before and after

All in virtual time, at 1.2 bits, with one seed unless two are shown. Seeds differ by about 0.005 on text, and by 0.03 on the short convnet. The stand-in has 1M values, 24 sites and 1,200 steps. The others are `bench/run rule`'s.
In the last column one hub after another drops its rests, every 10 versions. The new runs also predict from a region's true work, and not from its decoded delta, and we didn't measure that by itself.

| Job | Before | After | With drops |
|---|---|---|---|
| Stand-in, seeds 1 and 2 | 1.749, 1.744 | 1.733, 1.730 | 1.734 |
| window | 1.914 | 1.919 | 1.922 |
| transformer | 1.825 | 1.818 | 1.821 |
| curves | 2.881e-05 | 1.834e-05 | 1.719e-05 |
| bowl | 0.001659 | 0.001706 | 0.001705 |
| convnet | 0.3623 | 0.3597 | 0.36 |
| fine-tuning | 2.179 | 2.169 | 2.171 |
| four-texts | 2.37 | 2.367 | 2.364 |
| own-words | 0.06245 | 0.06323 | 0.06322 |
| rare-words | 0.2985 | 0.3002 | 0.3006 |
| lora | 2.58 | 2.571 | 2.579 |
| muon | 1.853 | 1.835 | 1.833 |
| window-sgd | 1.936 | 1.937 | 1.936 |
| convnet-adamw | 0.3634 | 0.3648 | 0.3593 |
| four-texts-transformer | 2.237 | 2.223 | 2.222 |
| fine-tuning, 2 sites, 100 steps | 2.602 | 2.605 | 2.606 |
| fine-tuning, 2 sites, 100 steps, constant rate | 2.558 | 2.579 | 2.58 |
| transformer, 2 sites, 100 steps | 2.54 | 2.536 | 2.539 |
| transformer, 2 sites, 100 steps, constant rate | 2.456 | 2.448 | 2.452 |
| convnet, 2 sites, 100 steps | 0.6111 | 0.6177 | 0.6177 |
| convnet, 2 sites, 100 steps, constant rate | 0.6066 | 0.6149 | 0.6184 |
| curves, 2 regions, 3 times the rate | 3.407e-05 | 2.778e-05 | 2.835e-05 |
| curves, 2 regions, 3 times the rate, 24 steps a version | 3.184e-05 | 2.759e-05 | 2.821e-05 |
| curves, 3 times the rate | 2.902e-05 | 1.665e-05 | 1.73e-05 |
| curves, 3 times the rate, 24 steps a version | 2.31e-05 | 2.137e-05 | 2.307e-05 |
| bowl, 0.3333 times the rate | 0.002909 | 0.003206 | 0.003204 |
| curves, 3 times the rate, 200 steps a version | 0.001924 | 0.001219 | 0.001219 |
| bowl, 2 times the rate, 200 steps a version | 0.09013 | 0.06763 | 0.06763 |

**What is still worse.** Rare words and own words lose 0.6% and 1.2%, since a quiet row still takes a bit a value. The bowl loses 3 and 10% at its lower rates. A fine-tuning of 100 steps at a
constant rate loses about 0.01 over three seeds, and we didn't find out why: the rests at its end account for at most 0.005.
