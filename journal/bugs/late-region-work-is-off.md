# Applied deltas of a small or late region were missing from the model

The cause is gone, and this page's fix with it: [a codec no longer holds work back](../residuals.md).

**Found by** independent runs of the lab, whose check of P2 failed in three ways. They had two causes.

## A slice can leave a whole delta behind

In `chaos --seed 990405`, a matrix held a delta 0.035 times where the ledger gave 0.30. Three whole tiles held none of it. The sum was three quarters of one coded
piece and a quarter of another, and coding it again gave back just the first. An old residual usually shakes such a sum loose, but this version was far longer than the one before.
So the owner's residual was the small delta itself. The shards then moved, and from one bit a value up a residual was dropped as noise.

**Fix.** A residual always follows its shard, at 4 bits. One that comes late is discounted like any work, and one whose shard has moved again is passed on.

## A small change to a rarely written value waited for ever

A frame has one step, which its busy values set. A mark under 0.56 of it was not sent, and nothing ever pushed it out. At 0.5 bits, every delta of a region with 1 of 193 sites held exactly 0.

**Fix.** After a frame, the blocks of which it sent nothing, or whose error is far below a busy block's, get a second frame with its own step (`numeric/swept_frame.h`). It is format 6 of the codec.

| Other option | Result |
|---|---|
| Scale up a tensor with few large values by 32 | Two deltas stayed at 0 |
| Move the lab's marks to tiles of their own | It passes, and hides the bug |
| Code a few tiles finely in turn | Not tried. The wait is dozens of versions, and a crash meanwhile drops the change |

**Tests.** `tests/numeric/starving_test.cc`, and `HandoverTest.ASmallDeltaThatASliceLeftOutWholeIsNotLostAtTheUsualBits`.

**Cost.** A shard that moves costs 4 bits a value once. A tile with both busy and stranded blocks takes up to an eighth more bytes, or 64. Others take one more byte.

## Still open

Residuals now [outlast a crash](crash-drops-residuals.md), but not a reboot or a restore: `HandoverTest.KnownBugWhatARebootedOwnerHeldBackReachesALaterVersion`.
A small change in a block of 128 that is otherwise busy still waits until it has added up to the step.
