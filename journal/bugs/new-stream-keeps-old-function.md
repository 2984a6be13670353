# A new stream gave rows from the old stream's function

**Found by** an independent test of [the fix that hands open files down](new-stream-restarts-its-file.md), which caused it.

**How it showed.** A length curriculum left a stream of rows of 16 tokens, and opened one of 64. Of the new stream's 364 rows, 236 had 16 tokens.

**Cause.** The old function's open readers were handed down whenever the batch size was the same.

**Fix.** A function with other code reads its files from their start.

**What is left.** A function that differs only in its arguments still gets the old readers, since a new seed for each epoch looks the same.

**Test.** `test_a_stream_with_another_function_reads_its_files_from_their_start`. `test_a_new_stream_has_the_rows_of_its_functions_new_arguments` is expected to fail.

**Fixed in 0.5.0:** no stream takes over another's files. A new one is refused until the old one is closed. The second test passes, and the first is deleted.
