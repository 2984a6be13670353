# Under release 5 of `datasets`, the run handed out no shuffled stream

**Found by** an independent test of the connectors.

**How it showed.** The callback warned that the stream can't be read file by file, and a quarter of the rows were trained twice.

**Cause.** `shuffle` has a new part, which interleaves files.

**Fix.** The callback knows that part. It passes a shard on to its source, so a shard is still one file.

**Wrong guess.** To read a file unshuffled, the callback first gave the shuffle a buffer of one row. Release 5 still shuffles each table that it gets, so sites with different seeds got different sets.
The callback now takes those parts out. It also takes the interleaving out of each file that it trains. An independent test found that this part sleeps for 5 s at the end of each Parquet file.

**Test.** The project's environment has release 4.7. `shuffled_streams.py` was also run with 5.3.0 on the path.
