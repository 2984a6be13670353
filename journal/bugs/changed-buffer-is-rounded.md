# A wide buffer kept only 24 bits of its distance from its first value

**Found by** an independent test of the clients.

**How it showed.** A lone site counted to 1,000,000,200 in an int64 buffer, and had 1,000,000,064, as had the export. A float64 buffer that went from 1e9 to 20 became 0 for good. A float32 one that fell from 1e8
to 0.01 read 0 at its own site for a round.

**Cause.** A wide value is a sum of floats, and all of a change went into the last. And models travel as differences, whose rounding only the next one makes up for.

**Fix.** A changed value is split anew. Integers are cut into digits of 22 bits, whose differences are exact, and [aren't averaged](jumping-integer-is-exported-stale.md). A site keeps its own value where
the model differs from it only by the rounding of the last difference.

**Tests.** `test_a_lone_sites_buffers_stay_as_it_left_them_however_far_they_move` and `test_a_float64_buffer_keeps_its_digits_far_from_its_first_value`.

**Cost.** It spoiled [the mean of several writers](float64-buffer-leaves-its-values.md), and left [the rounding of a huge fall](differences-round-buffers.md), until those were fixed too.
