# A region with 30 times the rate was hardly limited

**Found by** an independent test of the model in the hubs. 4 of its 384 deltas were limited, and the loss was 0.096, against 0.039 without it.

**Cause.** A limited member's past followed its own rejected work, so it never fell. Adam's first steps are its largest. The peers shrank, and the member passed by that old past.

**Fix.** For work that is limited and over 10 times its peers', the past follows the peers. 384 of 385 deltas are now limited, and the loss is 0.043, as it was without that region in the same run.

**Test.** `SizeLimit.AMemberThatIsFarOutStaysLimitedWhileAllShrink`.

## It came back when the region started first

With the sound sites 0.5 s late, 2 of 380 deltas were limited, and the loss was 0.092 against 0.040. Commit 2d58fcf does the same.

**Cause.** Any past lasted for ever, as long as the member's work stayed within 5 times of it. There were three ways to get a past that proved nothing:

1. A member that had never passed took its peers' size as its past. Adam's first step is 3 to 4 times its later ones, and a past fell by only a tenth for each piece.
2. One delta passed by luck, since it had 14 steps and its peers' had 2. It became a new member's whole past.
3. A member that works alone always passes.

**Fix.** A member has no past until it has passed, and a piece that follows a limited one doesn't set it. A past is proven only by 16 pieces in a row within 10 times the peers' size.
Until then it falls while the work is far out, so a member that began alone is limited after about 15 pieces beside its peers. It doesn't fall while the peers' steps reach new highs, as in a warm-up.

| | Deltas limited | Loss | Without the region |
|---|---|---|---|
| Before | 2 of 380 | 0.092 | 0.040 |
| Ways 1 and 3 closed | 360 of 374 | 0.049 | 0.043 |
| All three, in two runs | 371 of 372, 374 of 375 | 0.047, 0.043 | 0.044, 0.044 |

Capping every past at twice the peers' size would be simpler. But it would limit a sound member whose peers reach the end of their schedule first, so it was not built.

**Tests.** `SizeLimit.AMemberThatIsFarOutDoesNotPassByItsPeersFirstSteps`, and the three after it.
