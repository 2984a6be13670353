# A hub that kept dying before it was ready fired no alert

**Found by** an independent test of the operator's tools.

**How it showed.** It died 8 s after each start, and never voted. No alert stayed pending for long.

**Cause.** Each missed scrape began `HeadwaterNotReady`'s wait again, and each good one that of `HeadwaterProcessDown`.

**Fix.** `HeadwaterNotReady` goes by the last sample of three minutes.

**Test.** "A process that keeps dying" in `tests/monitor/alerts_test.yml`.

**What stays.** A process that becomes ready between its crashes fires nothing.

**Cost.** None.
