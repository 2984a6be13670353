# Under FSDP2, different experts with one name were taken for copies

**Found by** an independent test of the clients.

**How it showed.** Each group of ranks sharded its own experts on its own mesh. `join` raised the loss from 0.000 to 0.95, and the export had two of four experts.

**Cause.** The check of replicas skipped every DTensor. But a DTensor declares copies only within its mesh.

**Fix.** Replicas outside the mesh are compared, and the error names `places=`. At `join`, so are stages whose masters cut one name in different ranges.

**Test.** `undeclared.py`.
