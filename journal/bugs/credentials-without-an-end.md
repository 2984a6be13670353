# Credentials of 0.1.0 never expired

**Found by** the project, which had stated it as a limit.

**How it showed.** A credential of the first release lasts until the year 9999. One that leaked unnoticed stayed good for ever, also in every run that took over the authority.

**Cause.** We had kept them valid so that an upgrade would stop no job.

**Fix.** They count as expired. A site with one trains on alone until its file is replaced, and `headwater credentials` lists it as expired.

**Test.** `TrustTest.ACredentialOfTheFirstReleaseCountsAsExpiredAndCanBeRevoked`, which had required the opposite.

**Cost.** Such credentials must be renewed before the upgrade.
