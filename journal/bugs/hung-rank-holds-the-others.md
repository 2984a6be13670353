# If one rank hangs, the others wait 30 minutes (open)

**Found by** a reading of the manual against the promises.

**How it showed.** The job's own timeout was 10 s, and the other ranks still waited after 45 s. The launcher can't restart the site meanwhile.

**Cause.** The site's own process groups have at least torch's default timeout, so that ranks outwait each other's downloads. That floor holds at every step too.

**Left to do.** Use the floor only while a rank waits for the hub. No fix has been tried.

**Test.** `test_ranks_wait_for_a_hung_one_no_longer_than_the_job_does` is expected to fail. It reads the group's timeout. `test_a_sites_own_groups_have_the_jobs_timeout` requires the floor, and must change with a fix.
