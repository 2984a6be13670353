# If one rank hung, the others waited 30 minutes

**Found by** a reading of the manual against the promises.

**How it showed.** The job's own timeout was 10 s, and the other ranks still waited after 45 s. The launcher couldn't restart the site meanwhile.

**Cause.** The site's own process groups had at least torch's default timeout, so that ranks outwait each other's downloads. That floor held at every step too.

**Fix.** The floor holds only while the site joins or opens a set. A third wait for the hub was hidden: the first rank waited alone for samples that were on their way, with the others in a broadcast.
With a short timeout, an outage would have ended the job there. The first rank now tells the others of each try.

**Test.** `test_ranks_wait_for_a_hung_one_no_longer_than_the_job_does` has a rank that really hangs. `test_a_sites_own_groups_have_the_jobs_timeout` required the floor at a step, and now requires the job's timeout.

**Cost.** A small broadcast each millisecond while a site waits for samples.
