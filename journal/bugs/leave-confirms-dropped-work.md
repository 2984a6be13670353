# `leave` confirmed steps that it had thrown away

**Found by** an independent test of the clients.

**How it showed.** A `restore`, or another rank's restart, came between a site's last step and its `leave(30)`. That returned at once, and the export held
0.000 of the step.

**Cause.** `Leave` answered for the newest update, not for the last step. It dropped work whenever a reset was due, and counted on a refusal to report that.

**Fix.** The site has one `Outcome`: unknown while steps are unsealed, an error if steps were dropped after the newest update, and else that update's. It
also covers a reset or an undone load in the last `Step`.

**Tests.** `Leaving.FailsIfTheLastStepWasDropped`, `Leaving.SucceedsIfWorkFollowedTheDroppedSteps` and
`Ranks.LeavingFailsIfAnotherRanksRestartDroppedTheLastSteps`.

**Cost.** A job whose last steps are dropped now gets `RefusedError`.
