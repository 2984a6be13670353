# A process that built its model anew couldn't join again

**Found by** an independent test of the clients, with a retry after running out of memory. The second `join` was refused for the name of the first, which the loop could no longer reach.

**Cause.** `join` left an earlier site only if that had the same model.

**Fix.** A process's earlier site with the same hub and name leaves too. A later step on its model raises, so two live models under one name are still an error.

**Test.** `test_a_process_may_build_its_model_anew_and_join_under_the_same_name`. It cost nothing.
