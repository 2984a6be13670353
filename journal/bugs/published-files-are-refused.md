# A few models can't start from their own published files (open)

**Found by** an independent test of the clients, which tried many kinds of transformers model. Six were refused, and we traced two.

**How it shows.** `init --from` takes the folder of `save_pretrained`, and the first site is refused for a tensor that the files lack. Nothing is lost.

**Cause.** Each trained tensor of a site must be one or more whole tensors of the files.

- `nomic_bert` publishes its query, key and value as one matrix, which the model has as three. The refusal's advice works.
- `marian` leaves its two tables of positions out of the files, and `from_pretrained` gives them a gradient. The refusal's advice doesn't help there, but freezing them does.

**Not built.** The first needs a run's tensor that is made of several tensors of one rank. The second needs a version 0 that comes partly from files and partly from a site.

**Test.** `test_a_model_whose_files_lack_or_join_parameters_starts_a_run`. It passes with each remedy, and is expected to fail without.
