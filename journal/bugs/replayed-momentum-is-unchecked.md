# A checkpoint's momentum wasn't checked if it was replayed

**Found by** the project's own reading of [the checks on memory](memory-error-is-served.md). No real run showed it.

**How it showed.** In a test, one wrong bit in the momentum of a replay reached a sealed checkpoint.

**Cause.** When the model moves on, the rest of a checkpoint is replayed from the disk. Only its weights were compared with the digests that the model had at that version.

**Fix.** The momentum is compared too. After a mismatch the hub writes a checkpoint from its model, as it did for wrong weights.

**Test.** `PastVersions.AReplayWithWrongMomentumBecomesNoCheckpoint`.

**Cost.** One more pass of XXH3 over half of each checkpoint. An older version that is pinned later has no such digests, and relies on a majority's copies being alike.
