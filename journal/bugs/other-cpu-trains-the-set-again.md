# Sites that rounded differently each trained the whole set

**Found by** an independent test of the clients.

**How it showed.** Two sites scaled the same pictures, with one thread and with two. The run had two sets, and one pass trained all 200 rows twice. Rows with a `set` of strings did the same.

**Cause.** A set's key is a digest of the rows' exact bits.

**Fix.** A set also has a likeness: a digest of all that is exact, and eight sums of the other floats with fixed random signs. The ledger takes no set whose likeness is near an earlier one's, and the site gets that one.
Keys are as before, so stored runs keep their sets. A site warns of a second set with the same name and size.

**Test.** `tests/python/test_likeness.py` and `AlikeSets.AreOneSetThoughRegionsDeclareThemAtOnce`.

**Options.** Rounding before the digest fails, since among millions of values one lies at a border. To leave floats out would join all sets of pictures of one shape.
Plain sums would let a column of large numbers hide a column of small ones, so each value counts by its relative error.

**Cost.** Two sets whose floats differ by under 2e-5 on average, and in nothing else, are one set. A set of format 4 has no likeness. Rows in another order are still another set, now with a warning.
