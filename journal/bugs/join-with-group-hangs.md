# `join(group=...)` hung if the ranks were in different numbers of groups

**Found by** a reading of torch's contracts. An independent test of the clients then showed that `join` itself causes it, for a pipeline with replicas and a tied tensor.

**How it showed.** `join` was still in `dist.new_group` after 80 s.

**Cause.** Torch names a group that only some ranks make from its members and from how many groups each is in. Ranks with different counts wait under different names.

**Fix.** Before each such group, the site's ranks agree on the highest count, and make groups of one rank until they have it. Building a Gloo group on a store of our own
would also have worked for plans, but the replicas' groups need the job's own backend.

**Test.** `test_some_ranks_of_a_job_may_be_a_site_whatever_groups_they_are_in`.

**Cost.** One more all-reduce for each group, at joining. The count is read from a private table of torch's.
