# A thin hub was used as a relay, and throttled the run

**Found by** an independent test of agreement.

**How it showed.** Two replicas lost their direct path, and both reached one hub of 20 Mbit/s and one of 0.3. There were 3 versions in 60 s,
against 71 without the thin hub.

**Cause.** Parcels went to all relays in turn, and a step needs every parcel. Messages took the nearest relay, however thin.

**Fix.** Relays with under half of the widest one's rate are left out. The rate is the one that each peer already gives with its credit.

**Test.** `OutboxTest.AThinRelayIsUsedOnlyIfThereIsNoWiderOne`.

**Cost.** None measured. A thin hub still relays where no other can.
