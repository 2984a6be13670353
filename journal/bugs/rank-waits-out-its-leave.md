# A rank's `Leave` blocked though its work was applied

**Found by** an independent test of the clients.

**How it showed.** One rank was cut off for a few seconds while the other finished. Its `Leave(24 h)` still blocked after 75 s, with the fate `applied` delivered.

**Cause.** `Leave` also waited for the hub's last Call, and a hub never calls a site that lacks a rank.

**Fix.** Once the outcome is known, that wait lasts at most 3 s. It only lets the hub log that the site left in good order, so this cost nothing.

**Test.** `Ranks.OneWhoseWorkIsInDoesNotWaitForTheOthersToLeave`.
