# `verify` passed a damaged claim, and exported an old version

**Found by** an independent test of stored data.

**How it showed.** All 129 flips and cuts of `claim.hw` passed. On a spare most also hid its stripe, so `verify --export` saved version 11
from the dead machine's disk, where 17 was there.

**Cause.** A damaged claim was read as none, and only a claim led to the `stripe-N` folders.

**Fix.** The folders are looked for without it, and the damage is reported. `restripe` refuses it, since it can't tell which disk is current.

**Test.** `MachineDiskTest.AnInspectionNamesADamagedClaimAndStillFindsTheSparesStripe`.
