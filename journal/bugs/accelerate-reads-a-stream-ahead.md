# Accelerate read a stream ahead unnoticed

**Found by** an independent test of the clients.

**How it showed.** A job stopped one batch before a file's end. The file was done, and the model lacked 8 of its rows.

**Cause.** Only `site.batches` looked for such a caller.

**Fix.** A stream raises the same error. The site can't know how a wrapper has joined or split its lists, so it can't count them.

**Test.** `test_loaders_whose_batches_could_not_be_followed_raise`.
