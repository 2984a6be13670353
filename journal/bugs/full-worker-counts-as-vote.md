# `status` counted the vote of a hub whose worker's disk was full

**Found by** an independent test of the operator's tools.

**How it showed.** It showed three votes, and `/readyz` was 200. The operator stopped another replica, and versions stopped.

**Cause.** Only the head's own disk could clear `voting`.

**Fix.** Each machine tells the others of a lasting failure of its disk, and the head names it and shows no vote.

**Test.** `test_a_hub_is_not_counted_as_a_vote_while_a_workers_disk_refuses_payloads`.

**Cost.** One more field between a hub's machines, which earlier releases skip.
