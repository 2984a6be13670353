# A table that one stage renamed was counted twice

**Found by** an independent test of the clients, before the feature was released.

**How it showed.** Two stages held a RoPE table, one under another name that it declared in `places`. The site was refused as having another table.

**Cause.** A place made the tensor a piece, so its fingerprint was added to the other stage's.

**Fix.** A piece that covers the whole is the whole.

**Test.** `test_stages_may_hold_one_table_under_two_names`.

**Cost.** None.
