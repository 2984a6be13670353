# Messages grew with the sets and bars until they stopped a site or the run

**Found by** an independent test of the stated limits. The last five rows come from reading every message of the site, data and global protocols for the same mistake.

**Cause.** Each message carried its sender's whole state, and was sent again at every change. That is simple and survives any loss, but N changes cost N times N.

**Fix.** A large state goes in parts, within a bound, and the receiver keeps what it has. [Leases](../../docs/internals/leases.md#the-size-of-messages) lists the bounds.

| How it showed | Now |
|---|---|
| A site hung for good after 2,200 sets with long names, since its claim passed the frame's limit | It trains all 2,600 |
| After 600 finished sets, a site lost its restarted hub 49 times in 25 s. A mixture of 500 sets lost a sound hub as often | Neither loses it |
| With 100 sets at 0.15 Mbit/s, 2 versions came in 35 s, against 191 with one set | 139 come |
| A bar of 50,000 scattered samples at 1 Mbit/s failed after 100 s, and stopped versions for minutes | It succeeds in 39 s, and versions keep their beat |
| A `Take` of 2^24 samples held up the heartbeats for over 10 s. One after `Close` said "ask again" for ever | The samples are found outside the lock, in 5 s. A closed sampler says `kDone` |
| Every 128th entry had the whole state, of up to megabytes | It goes in slices |
| So had a restore's entry | It has only the places of the sets that change |
| Each report repeated the tallies of up to eight deltas, and all wishes for quarantines | Tallies keep to a share, and wishes go eight at a time |
| Each agenda had a recall for every set | They take turns |
| An outage's update with over 20,000 files would pass the frame's limit at each try | Any frame from a site may be as large as its hello |

**Tests.** `tests/data/bounds_test.cc` and `tests/python/test_data_limits.py`.

**A first attempt failed.** With slices of 6 KB at 1 Mbit/s, the bar succeeded and the finder's script passed. But the ledger's times showed only five versions in the 40 s after the bar.
A message of over 4 KiB takes the bulk path, where heartbeats overtake it. `Proposer::OnAck` then takes the proposal for lost, and sends it again. That cause was read, and slices of 1 KiB ended the stall.
[Entries that are large for another reason](large-entry-is-sent-again.md) met it too.

**Options that were dropped on paper.**

- Leaving finished sets out of the claim. The site would miss a restore that reopens their pass.
- Pacing whole reports by their size. A hub counts as silent after 1.8 s.
- Leaving names and bars out of the whole state. What a bar does depends on the earlier ones, so a replay could differ.
- Writing no state once it is large. A question about an old version would then read the whole ledger.

**Cost.** On a thin link, many new sets or bars take a while: about ten times their transfer, for each other region. Ledger entries have two new forms.
A run may bar 500,000 separate ranges, so that its state fits in an answer. A site's connection may make its hub buffer 16 MiB at any time, and not only at the start.

**What has no bound.** A version's own tally and samples, which must cross the link once.

**An update with over half a million files** still fitted no frame, by reading, since it named each reading. Readings that begin and end within one update are now joined into one, unless their places repeat.
No other update names them, so the ledger counts the same. The test is `Bounds.FilesThatLieWhollyInOneUpdateTakeNoRoomInIt`. No real site was run at that size.
