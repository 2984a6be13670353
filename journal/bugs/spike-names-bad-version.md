# A spike named a ruined version as the last good one

**Found by** an independent test of the operator's tools.

**How it showed.** After a spike, a drain, a restore and a second spike, `status` advised restoring the version that the first restore had
replaced. Its loss was 2.9, where a sound one's was 2.0.

**Cause.** A spike's range grew only with versions that have a loss, and a closing version has none.

**Fix.** A restore marks every version since the last one with a sound loss as not good.

**Test.** `RunHealthTest.TheVersionThatARestoreReplacedIsNotNamedAsGood`.
