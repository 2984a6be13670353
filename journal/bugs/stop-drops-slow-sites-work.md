# Each clean stop of a hub lost a slow site's update

**Found by** an independent test of a suspected loss.

**How it showed.** With steps of 3 s beside sites of 0.1 s, each of three stops lost one update: "its hub restarted before any version held it".

**Cause.** The site sealed for a Call from before the stop, and got no Credit any more. It then dropped every update that a new hub didn't know.

**Fix.** An update that never had Credit can't be in any hub, so the site keeps it, and offers it to the next one. That also holds after a crash. It
is dropped only if `lan_bits` has changed. The stop itself is unchanged, so this cost nothing.

**Tests.** `Leaving.HandsANewHubTheUpdateThatWasSealedForTheOldOne` and `SessionTest.OffersANewHubWhatNoHubHasTaken`. Two tests of `Session` had pinned the loss, and now
check the same for updates that had Credit.
