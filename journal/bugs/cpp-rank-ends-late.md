# A C++ site's last steps were lost if one rank was late to `Leave`

**Found by** a review of [the same fault in PyTorch](first-rank-ends-late.md).

**How it showed.** One rank saved or evaluated after the loop for longer than the other's `Leave` waited. Both calls failed, and the steps since the last update were in no version.

**Cause.** The library worked on the loop's own memory. Outside a call it couldn't know that this still held the last step, so a rank's part could be sealed only in its own `Leave`.

**Fix.** `KeepingSite` copies the tensors at each `Step`, and the rest of the library works on that copy. When a peer has offered its part and this rank stays out of the library for 1 to 2 s, a thread seals the copy.
It doesn't between a `Plan` that asks for a seal and its `Step`, where the peer is merely a step ahead.

**Tests.** `Ranks.OneThatIsBusyAfterItsLastStepHandsInItsPartWhenAnotherLeaves`, `Ranks.OneThatIsSlowToCarryOutAPlanIsLeftAlone` and `Ranks.OneWithAStaleMirrorHandsInNothingUntilItLeaves`.

**Considered.** Letting the first rank wait for the others, or the hub keep its part. In a run that goes on, the work is too stale for any version after a minute or so.

**Cost.** One more copy of a rank's tensors, and a pass over them at each step. A site of one rank with `overlap` has neither.

**What is left.** A loop whose tensors only mirror a device's may leave them stale at an empty plan. Its last steps are then on the device alone, so a rank whose last `Step` found no parameter changed must still call `Leave` in time.
`Ranks.KnownBugABusyOneHandsInItsPartThoughItsLastStepChangedNothing` shows it.

**What failed.** Trusting a rank whose tensors had changed under an earlier empty plan made that test pass. But a mirror that was refreshed a step ago gives the library the same calls and bytes. Its stale part was then handed in, 1 where 2 was right,
and both `Leave`s succeeded: `Ranks.OneWhoseMirrorWasRefreshedAStepAgoHandsInNothingUntilItLeaves`. No rule passes both, unless loops must declare their mirrors.

**Ended in 0.5.0** by [a statement](../statements.md): a loop says whether it has a mirror. `Ranks.ABusyOneHandsInItsPartThoughItsLastStepChangedNothing`. A declared mirror's late rank is a true limit.
