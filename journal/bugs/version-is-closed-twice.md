# A drain closed a restored closing version again

**Found by** an independent test of the fix by which a drain closes a restored version. That fix had caused it.

**How it showed.** Under a user's `outer_rate` and `outer_momentum`, an undo and a drain moved a finished model from 3.53 to 4.01. A run from a backup did the same.

**Cause.** That rule's closing is one more ordinary step, so it leaves momentum, and any momentum counted as unclosed.

**Fix.** A drain closes a restore only under rules whose closing clears the momentum, and so can't be repeated. A backup doesn't say whether its version was a closing one.

**Test.** `test_a_drain_closes_no_version_twice`.

**Cost.** Under such a rule, a restored version from mid-run stays unclosed, as in 0.3.0.
