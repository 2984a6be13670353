# Two exports to one folder both succeeded, and left no model

**Found by** an independent test of stored data.

**How it showed.** One export was paused between two shards while another ran. Both exited with 0, and the index named a shard that didn't exist.

**Cause.** Each export deletes the shards that it didn't write, and nothing kept two apart.

**Fix.** An export holds `flock` on the folder from its first shard to its last deletion. A second one fails and says why. An export to a file named
`model.safetensors` takes the lock shared, since a sharded one deletes that file.

**Test.** `test_an_export_leaves_a_folder_alone_while_another_writes_there`.

**Cost.** None. On a network file system, a lock on a folder may hold only within one machine.
