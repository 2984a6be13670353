# A reader could be given an older version than before

**Found by** the project's own review of its promises.

**How it showed.** A `Reader` took an older version without a word if it came from the address that had given it the newer one, as when a
machine is replaced.

**Cause.** `HubReader::Admit` trusted one address to be one hub that never goes back.

**Fix.** An older version is unavailable, whatever its address. A new `Reader` has seen nothing, so it still gets what its hub has: a
cut-off hub must answer readers, and `export` is the call that asks a majority.

**Test.** `ReaderTest.AnOlderVersionFromTheSameAddressIsUnavailable`.
