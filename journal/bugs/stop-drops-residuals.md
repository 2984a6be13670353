# A hub that stopped cleanly dropped what its codecs held back

The cause is gone, and this page's fix with it: [a codec no longer holds work back](../residuals.md).

**Found by** an independent test of the core, with a rolling restart at the default 1.2 bits.

**How it showed.** The final export was off by 1.1 typical deltas, and by 0.1 without the restart.

**Cause.** A region sent the rest of its last delta only when the whole run closed. So a hub that stopped dropped it, and one whose sites had left kept it until it was
discounted or too old. A stopping hub also ended 0.3 s after it gave up its shards, while their residuals were still in its queue.

**Fix.** A stopping hub seals its last delta at 4 bits. If that has left already, or the region's sites have gone, it seals the rest by itself at once. A version of only
such deltas repeats the last rule. The hub also stays while its queue drains, for at most three times as long as that should take.

**Tests.** `test_a_hub_that_stops_hands_in_what_its_codecs_hold_back`, `test_what_an_idle_region_held_back_arrives_at_once_and_not_at_the_closing` and
`Departure.WaitsForTheResidualsThatItHandsOverButNotForEver`.

**Cost.** Below 4 bits, that one delta is up to four times the usual size, and the others wait for it. Always to send the rest apart made a stop on thin links a whole
version longer, which the simulator found. A hub that is left behind sends none, and
hands its rest in [when it starts again](crash-drops-residuals.md).

The test that found it needed a second fix, since a stop also [changes the other regions' shares](rest-takes-the-next-share.md).
