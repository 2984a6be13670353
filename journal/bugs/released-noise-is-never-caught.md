# After an operator's quarantine, a site of noise was never caught again

**Found by** an independent test of weighing.

**Cause.** The site's usual agreement went on following its work during the quarantine, until zero was usual.

**Fix.** A site that is shut out is only watched, and its past stays.

**Test.** `Jury.NoiseIsFoundAgainAfterAnOperatorsLongQuarantine`.

**Cost.** None.
