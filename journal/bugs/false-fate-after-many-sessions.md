# An applied update was reported as lost, after its hub forgot the session

**Found by** an independent test of the clients.

**How it showed.** A site was cut off between an upload and its receipt, while over 4,096 other sessions left. It was told of a restart that never happened, and the update was then applied.

**Cause.** The hub sent the site's past at once, though the delta that held the update was still pending.

**Fix.** The past now waits until all that this hub has taken from that name is judged. That also covers a site that
returns from another head. A hub says that it remembers a session only if it has had its Offer, so a forgotten one never sends an update twice.

**Test.** `ReceiptBook.TellsASessionThatItForgotItsPastOnlyOnceItsUpdateIsJudged`.

**Cost.** Such a fate can come a version later.
