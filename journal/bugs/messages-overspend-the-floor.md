# With 32 regions at the thinnest budget, messages overspent it

**Found by** a study of 0.2.0. Six of 32 regions came back from a cut, and one was sent 113% of its budget, against P8. We had no scenario of that run.
Ours had 32 regions on 0.93 Mbit/s, 100,000 values and steps of 0.16 s. The leader sent 101.0% and 101.4%, and versions or a region's work stalled for 19 s and 37 s.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Each peer's small messages could run 8 KB ahead of its credit. In virtual time, 31 peers at once filled a thin link to 140% | All peers together may overdraw 1.5% of the receiver's budget |
| Replies and pings never waited for the budget | They wait while its 5 s are full |
| A version came every second, and telling 31 hubs of 32 deltas filled the leader's link | Versions come no faster than leaves half of that link free |

The first is the likely cause of the 113%, but no real run of ours overspent a link's incoming side at this budget. The first two fixes alone left the 101.4%.
With all three, two runs peaked at 99.6% and 99.5%, and kept every promise. The second had a goodput of only 0.84.

**Two more causes.** A later run with 1,000 sites sent such a region 105.6% of its budget over 5 s.

| Cause | How it showed | Fix |
|---|---|---|
| A small message left whole once any credit was there, so each peer could overdraw by 4 KiB. Many sites make such messages | 113.6% in virtual time. The first test's messages had only 300 bytes | A message is packed first, and waits until both budgets have room for all but 250 of its bytes. Nothing passes it |
| Packets' headers were counted at the next poll, and a leader tells 31 hubs several things in that time | A leader sent 100.3% in the lab, with 32 regions on 0.93 Mbit/s and two cuts of six | Each frame pays for one header at once, and the poll corrects that |

The same scenario then peaked at 99.2%, in one run. Without the second fix, its test sends 100.3% too. The run with 1,000 sites was not repeated.

**A search for more causes** in virtual time found none. Six of 32 thin regions returned from a cut at once, with floods and messages of drawn sizes, and seven seeds peaked at 85% to 92% of a budget.
That test still passed with the limit on overdrafts or the wait of a packed message taken out, so it shows little, and was not kept. It had no handshakes and no TCP.

**A wrong guess.** We suspected the swaps of revocations, which no budget counts at the hub that asks. A swap takes 1,250 bytes each way, or 0.2% of those 5 s, and the hub that answers counts it as a handshake.

**Tests.** `CrowdedLinkTest.*`, `LargeTrafficTest.BurstsOfTinyMessagesFitAThinLinkWithTheirHeaders`, `TrafficTest.ALongMessageCrossesTheThinnestLink`, and `CutPolicyTest.VersionsLeaveTheLeaderTimeToTellOfThem`.
