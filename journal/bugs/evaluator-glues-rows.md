# The evaluator joined held-out rows into longer ones

**Found by** an independent test of the clients.

**How it showed.** A model that trained on rows of 64 was measured on rows of 2,048. Its true loss fell to 1.07 while the figure rose to 3.02, and `status` advised undoing 900 sound steps.

**Cause.** The array was flattened, and cut at the model's limit.

**Fix.** An array keeps its rows. Only those over the context are cut.

**Test.** `test_the_evaluator_joins_no_rows_of_an_array`.
