# `status` showed a change as in force that wasn't

**Found by** an independent test of the operator's tools.

**How it showed.** With a damaged file on one stripe, a new region's work never counted, and `status` had no note. A budget that only the head had was
shown as 10 Mbit/s, while the machines allowed themselves 505. A hub that had missed a removal was named in 1 call of 12.

**Cause.** Only the head spoke of its file, and the command compared its own only with that of the hub that answered.

**Fix.** Each machine tells the others its regions, removals and budgets, and the files that it refuses. The head warns of any that differ from its
own. Each hub's summary has its regions and removals, and `status` compares all of them with its folder's and each other's.

**Test.** `test_status_names_each_machine_whose_file_is_behind`, in `tests/cli/test_looking.py`.
