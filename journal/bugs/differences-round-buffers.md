# Buffers had values that nobody wrote, after a large change

**Found by** two independent tests of the clients.

**How it showed.** A site read 15 of 2,000 int64 keys wrong for a round. A lone site's fp32 buffer that fell by several powers of ten kept the earlier size's rounding, now and then
in the export too: 0 read as 0.001. An infinity that a restore brought back read as 0.

**Cause.** Models reached sites as differences, which fp32 rounds. And sites and hubs added changes up in fp32, and took the rounding of those sums for another writer's work.

**Fix.** For buffers a model's difference holds the new values. A change is the distance between its ends, and a rebase that is within the rounding of its parts moves nothing.

**What failed.** Adding changes up in doubles. Values that went from 1e8 to 1e-8 were still wrong in 8 of 24 runs.

**Tests.** `test_a_lone_writers_values_stay_exact_however_they_jump` and `test_a_reader_of_a_table_gets_only_keys_that_were_written`. The infinity has `test_a_restore_brings_back_a_buffers_first_infinity`, which came later.

**Cost.** The protocol is `headwater/4`. A hub needs 8 bytes more for each float of a buffer, and a site up to 14.
