# A site that skipped its NaN steps was never reset

**Found by** an independent test of the stacks. After one NaN under ZeRO-2, all 99 later steps were NaN. `GradScaler` did the same.

**Cause.** Ruined weights make the scaler skip each step, and only a step made the reset.

**Fix.** Ranks vote in a skip too, and make a reset that is due. If their weights aren't finite, they also seal their open work, since only its refusal brings the reset.

**What failed.** Sealing in every skip added an empty step, which moved the schedule of sound DeepSpeed sites. That also showed [another bug](zero-steps-pass-for-skips.md).

**Test.** `test_a_site_is_reset_though_its_scaler_skips_every_step`.

**Cost.** Two votes and a pass over the weights in each skip. All ranks must skip together.
