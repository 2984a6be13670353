# `status` named no spare or hub that had started with an old setting

**Found by** an independent test of the operator's tools.

**How it showed.** `max_staleness` was changed, and the copy missed one spare. `status` counted that spare with no note. When it took over, the other hubs refused it, and its region was out.
A lower `history` that one hub lacked went unnamed too, and freed no room.

**Cause.** `status` compared only budgets and regions. Other keys were compared, if at all, when a machine began to serve.

**Fix.** Each machine tells its head a digest of each key that it reads only at its start, and each hub's summary has the head's. `status` names the first key in which a machine differs from its head, or a hub from the command's folder.

**Test.** `test_status_names_a_spare_and_a_hub_that_started_with_another_setting`.

**What stays.** Such a spare's `/readyz` is 200, since it can't know which file is the newer.

**Cost.** 59 bytes in a summary. Hubs that are meant to differ from the folder's file get a note.
