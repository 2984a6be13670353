# Closing an old stream stopped the new one that had its open files

**Found by** an independent test of the clients. [Handing open files down](new-stream-restarts-its-file.md) had caused it.

**How it showed.** A batch ramp went on with a larger stream, and then closed the first. The step that ended an inherited file raised that its batch had been given back.

**Cause.** The library's sampler gives back all that it has taken when it is closed, and knows nothing of heirs.

**Fix.** While another stream of the same files has open ones, the old sampler is closed with that stream.

**Test.** `test_streams_may_be_closed_after_later_ones_have_taken_their_files`. The fix costs nothing.
