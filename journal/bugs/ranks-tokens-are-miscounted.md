# A Trainer of several ranks counted its first rank's tokens for all

**Found by** an independent test of the clients. Where the ranks' padding differed, the count was 17% too low or 12% too high, and so was the site's say.

**Cause.** Each rank multiplied its own tokens by the number of replicas, and the hub takes the first rank's count.

**Fix.** The ranks add their counts up. It costs one small exchange over Gloo a step.

**Test.** `test_the_tokens_of_all_ranks_are_counted`.
