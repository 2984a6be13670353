# A resumed StatefulDataLoader made samples done that it had dropped

**Found by** an independent test of how the run hands out data.

**How it showed.** A job resumed after 30 steps. The ledger called 400 samples done, and the model held 280.

**Cause.** The loader catches up by dropping batches of a sampler that has no `state_dict`. The site took those for received.

**Fix.** Samplers have an empty `state_dict`. A loader's batch is received only when the loader returns it, and not while the loader is still loading its state.

**Test.** `stateful_loaders.py`.

**Wrong guess.** The empty `state_dict` alone isn't enough. With `snapshot_every_n_steps`, or around a stream, the loader still reads and drops batches.
