# A sketch's frame could be coded by the rule of the version before

**Found by** the simulator's check of sketches, with stripes.

**How it showed.** A sketch was further from its version than its bound allows, just after a version with no momentum.

**Cause.** A source took the rule of the version that it held, and queued the coding behind a move to the next. The frame then had the new
model with the old look-ahead and bound.

**Fix.** A source answers only while its model is not moving.

**Test.** The simulator's check. `--kind stripes --seeds 42` showed it at this commit. `--kind hubs --seeds 1072` once failed the same check, at a commit that wasn't
noted. It passes now, and 16,500 fresh seeds of that kind didn't fail that check. That its cause was this one is likely, and not shown.
