# A refused site's model kept a new start from beginning

**Found by** an independent test of the operator's commands.

**How it showed.** After `format --again`, a site of the earlier start dialed and was refused. The new start's first site, with another model, was then refused too,
for differing from the earlier one.

**Cause.** A hub that hasn't recovered resumes its rounds from a returning site, and took that site's layout for the run's. The same mistake had more effects:
a first site with the same shapes gave version 0 the stranger's types and fingerprints, a stranger could get a returning site of the right run refused, and after any
restart new sites were compared with the returning site's frozen tensors.

**Fix.** Only the ledger's layout refuses a site or gives it fingerprints. Until the hub has that, a site that doesn't fit the resumed model waits, and a new one keeps its own layout.

The rounds that the stranger made before it was judged, 2,100 to 3,300 tokens, stayed in `members` as refused. The tally of the dropped delta now leaves out
the sites whose version the ledger has disowned.

**Test.** `Strangers` and `StrangersWork` in `tests/region`.

**Cost.** A site with the wrong model learns so only once its hub has recovered.
