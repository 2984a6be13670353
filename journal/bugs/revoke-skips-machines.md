# `revoke` confirmed without telling every machine that admits sites

**Found by** an independent test of the operator's tools.

**How it showed.** After `remove-region`, and before that region's hub had the file, a revoked site of it got 66,400 more tokens applied. From a copy of the folder that lacked an added region, `revoke` and `drain` succeeded without it.

**Cause.** The commands went by the folder's cluster file alone.

**Fix.** `revoke` also dials removed regions, which needn't answer. `revoke`, `drain` and `resume` ask the hubs, and fail if those know of a machine that the file lacks.

At first `drain` asked only once the run was at rest, which a working region that it hadn't told never allowed. So it waited for 300 s, blamed a sound hub, and left the others drained. It now asks before it drains any, too.
And `revoke` asked with the folder's credential, so `revoke --operator` had just voided that, got no answer, and confirmed. It now asks as the authority.

**Test.** `test_revoke_reaches_a_removed_region_that_still_takes_part`, and `test_a_folder_that_lacks_a_region_confirms_no_revocation_and_no_drain`.

**Cost.** One more question to the hubs, and two for `drain`. A removed region whose address is dark adds 2 s to `revoke`, or the whole timeout if `--region` names it.
