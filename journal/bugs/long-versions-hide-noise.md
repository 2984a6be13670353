# With long versions, a region's only site was hardly judged

**Found by** an independent test of weighing. With 100 steps in a version, 1,300 steps of noise were applied, and `status` had no agreement for the site.

**Cause.** The jury dropped the other regions' work 24 steps after each version, as if the region were cut off. Only the first steps of a version had a witness.

**Fix.** That work lasts for a usual version, which is the shorter of the last two gaps. An outage so doesn't lengthen it. In a copy of that test with uneven noise, the site was then quarantined after 209 steps.

**Cost.** None seen. With versions of 60 steps, a sound transformer agreed by 0.16 to 0.28 all through a version, and sites with Russian or one page were not refused.
Random signs at such a site were found in only one of two runs of 500 steps, since they had [become nearly even](privacy-noise-is-quarantined.md) by the time that the other regions' agreement was known.

**Test.** `Jury.LongVersionsDoNotHideTheNoiseOfARegionsOnlySite`.
