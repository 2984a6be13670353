# `is_handed_in` was false for applied work

**Found by** an independent test of the clients.

**How it showed.** After a durable `leave` had succeeded, `is_handed_in` was false.

**Cause.** Python worked it out a second time, from a queue that an update leaves when its verdict comes.

**Fix.** That code is gone, and the property gives [the library's answer](second-leave-succeeds.md). It cost nothing.

**Test.** `test_applied_work_is_handed_in_however_often_the_site_leaves`.
