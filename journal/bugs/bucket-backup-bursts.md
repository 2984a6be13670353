# A backup to a bucket left the region in bursts (partly open)

**Found by** an independent test of backups.

**How it showed.** With two stripes and 24 Mbit/s, nothing went to the bucket for 50 s, and then 32 MB at once.

**Cause.** The hub paced only the way to the command. rclone gathers chunks of 16 MiB, and sent each at full speed.

**Fix.** Each rclone gets its stripe's share of the budget as `--bwlimit`. That alone isn't enough: rclone saves up to 4 MiB of its rate while it waits for its first chunk. So it starts only once that chunk is there.

**Test.** `test_a_backup_to_a_bucket_stays_within_the_budget`.

**Cost.** A backup takes one chunk's time longer, which doubles the time of a part under 16 MiB. The command holds 16 MiB more for each stripe.

**What is left.** The upload lags the hub by a chunk, so the hub has stopped making room when the last one leaves. At 10 Gbps and 12 stripes, that lasts 0.7 s. A chunk that rclone sends again is paced, but not charged either.
The command could instead tell the hub what it has sent.
