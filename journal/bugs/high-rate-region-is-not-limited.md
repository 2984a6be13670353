# A region with 30 times the rate was hardly limited

**Found by** an independent test of the model in the hubs. 4 of its 384 deltas were limited, and the loss was 0.096, against 0.039 without it.

**Cause.** A limited member's past followed its own rejected work, so it never fell. Adam's first steps are its largest. The peers shrank, and the member passed by that old past.

**Fix.** For work that is limited and over 10 times its peers', the past follows the peers. 384 of 385 deltas are now limited, and the loss is 0.043, as it was without that region in the same run.

**Test.** `SizeLimit.AMemberThatIsFarOutStaysLimitedWhileAllShrink`.
