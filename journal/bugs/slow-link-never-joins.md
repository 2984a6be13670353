# `Join` started over for ever on a slow link

**Found by** an independent test of the clients.

**How it showed.** A model of 20 MB, a link of 40 Mbit/s, and another site of 20 steps a second. After 90 s and 401 MB the site had not joined.

**Cause.** A model comes in portions, which the differences keep up to date. The link was slower than those, so its portions were dropped again and again.

**Fix.** After two such tries, the rank gets all of the model as one portion. It goes on so until it keeps up with a difference.
[A later fix](full-link-never-catches-up.md) dropped the count of tries.

**Test.** `SlowJoin.EndsEvenIfEachTransferOutlastsTheKeptDifferences`.

**Cost.** While that lasts, the hub holds one more copy of the model, of 4 bytes a value. It makes only one at a time, so other joins keep a place.
