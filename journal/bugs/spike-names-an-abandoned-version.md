# After a restore, a spike named an abandoned version as the last good one

**Found by** an independent test of the operator's tools.

**How it showed.** The loss crept from 1.0 to 1.8, and the operator restored version 32. At a spike to 1.5 soon after, `status` advised version 192, whose loss was 1.8.

**Cause.** A restore counted as bad only the versions after the last sound loss, and a loss that creeps stays sound.

**Fix.** The named version must be one that the newest descends from, by the ledger's restores. An undo brings the others back.

**Test.** `RunHealthTest.VersionsThatARestoreWentBackOverAreNamedOnlyOnceItIsUndone`.

**Cost.** None.
