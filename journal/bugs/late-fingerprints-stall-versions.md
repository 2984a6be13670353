# Thousands of late fingerprints stopped versions on thin links

**Found by** an independent test of the fixes.

**How it showed.** A site brought 3,000 [late fingerprints](late-frozen-tensor-is-never-compared.md) over links of 1 Mbit/s, and versions stopped for about 50 s.

**Cause.** Its hub put all of them into each report, and reports went out several times as fast as the link carried them.

**Fix.** A hub offers only as many at a time as the thinnest link carries to all hubs in 0.1 s.

**Test.** `test_thousands_of_late_fingerprints_cross_thin_links_only_a_few_times`. It took 85 s before, and 5 s after.

**Cost.** Each part takes a manifest, so that site's join takes some round trips more. Version 0's layout still goes in one piece.
