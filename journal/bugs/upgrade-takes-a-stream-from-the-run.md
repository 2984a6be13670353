# After an upgrade, a packed stream was no longer handed out

**Found by** an independent test of [the fix for a stream's last rows](batched-map-loses-tails.md), which had caused it. No release had it.

**How it showed.** 0.3.0 had handed out 100 of 256 files. The resumed job read the stream by itself, and 36 of its next 90 files were done already. The ledger had no repeat.

**Cause.** The callback left such a stream to the Trainer, without asking whether the run had its set.

**Fix.** A set that the run has stays handed out.

**Test.** The set of format 4 in `shuffled_streams.py`.
