# A site that flushes denormals was told to check its memory

**Found by** an independent test of [kept rounds](../kept-rounds.md), which caused it.

**How it showed.** With `torch.set_flush_denormal(True)` and a running variance that had decayed to a denormal, 2 of 12 restarts gave a false warning, and the site fetched a stripe that wasn't lost.

**Cause.** The site's threads inherit that mode, so the site had 0 where the hub had a denormal. We had foreseen that, and took the needless fetch for harmless.

**Fix.** A patch's digests count denormals as zero. The same script then gave no warning.

**Test.** `HeldDigest.IsTheSameForASiteThatFlushesDenormals`.
