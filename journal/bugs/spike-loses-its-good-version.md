# A spike's last good version was deleted while its alert fired

**Found by** an independent test of the operator's tools.

**How it showed.** `status` named version 96. 450 versions later, `restore 96` failed, and all ten kept versions were of the ruined model.

**Cause.** Thinning spared only pins and the undo.

**Fix.** While a spike lasts, the leader spares the version that it names. That one counts toward `history`, and with a `history` of 0 nothing is spared.

**Test.** `test_the_last_good_version_stays_kept_while_a_spike_lasts`.

**What stays.** After 10,000 steps a high loss is the new normal, and that version is thinned like any other. Pin it to keep it longer.

**Cost.** One fewer of the newer versions is kept meanwhile.
