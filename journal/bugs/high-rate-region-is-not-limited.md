# A region with 30 times the rate was hardly limited (partly open) (partly open)

**Found by** an independent test of the model in the hubs. 4 of its 384 deltas were limited, and the loss was 0.096, against 0.039 without it.

**Cause.** A limited member's past followed its own rejected work, so it never fell. Adam's first steps are its largest. The peers shrank, and the member passed by that old past.

**Fix.** For work that is limited and over 10 times its peers', the past follows the peers. 384 of 385 deltas are now limited, and the loss is 0.043, as it was without that region in the same run.

**Test.** `SizeLimit.AMemberThatIsFarOutStaysLimitedWhileAllShrink`.

**Still open: a start that is half a second apart.** The same job failed in one of three later runs. With the sound sites 0.5 s late, 2 of 345 deltas were limited, and the loss was 0.096 against 0.040.
Commit 2d58fcf does the same, with 2 of 355. Six runs that started together limited every delta.

By the ledger and the code, the region's steps soon shrink to about 13 times its peers'. `SizeLimit::Judge` allows a new member 10 times, and more if the deltas have unequal numbers of steps.
A member stays new for as long as it is limited. So one delta passes, and becomes the past by which all later ones pass. Giving a limited member only the usual 5 times is untried. This has no test.
