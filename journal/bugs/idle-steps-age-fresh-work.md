# Fresh work was refused as stale after steps with no tokens

**Found by** independent tests of the clients and of the model in the hubs. A site followed the run with `step(0)` for 50 versions, and then trained.
Its update was refused as trained from version 1.

**Cause.** Work's base was set only at a seal, and steps with no tokens merge but never seal. They also counted among the update's steps, which lowered its weight.

**Fix.** While work has no tokens, its base follows each merge. An offer leaves such steps out.

**Test.** `EmptySteps.WorkAfterThemIsAsFreshAsTheModelThatTheyMerged` and `TheyAreNeitherTimedNorCounted`.
