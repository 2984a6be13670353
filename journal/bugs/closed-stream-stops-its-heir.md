# Closing an old stream stopped the new one that had its open files

**Found by** an independent test of the clients. [Handing open files down](new-stream-restarts-its-file.md) had caused it.

**How it showed.** A batch ramp went on with a larger stream, and then closed the first. The step that ended an inherited file raised that its batch had been given back.

**Cause.** The library's sampler gives back all that it has taken when it is closed, and knows nothing of heirs.

**Fix.** While another stream of the same files has open ones, the old sampler is closed with that stream.

An independent test of that fix had up to 12 of 20 files repeated, with a record. Closing a sampler also gave back files that had ended, but were in no update yet. It now leaves those alone: `test_closing_a_stream_gives_back_no_file_that_has_ended`.

**Test.** `test_streams_may_be_closed_after_later_ones_have_taken_their_files`. The fix costs nothing.
