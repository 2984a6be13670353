# A sound newcomer was quarantined for a wrong sign

**Found by** an independent test of weighing. Two regions taught Cyrillic to a model that knew English. A newcomer with English was refused from its 25th step.

**Cause.** A sudden opposition counted as a wrong sign, and a newcomer's was always sudden. But a model that is forgetting its data has built the tug up before it joins.

**Fix.** Opposition alone is no fault. [The site's loss must show the wrong sign](../sound-evidence.md#a-wrong-sign).

**Test.** `Jury.NoMixOfSoundDataIsRefused`.

**Cost.** A wrong sign at a site that reports no loss is [only named](wrong-sign-is-missed.md).
