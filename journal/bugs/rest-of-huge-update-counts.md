# The rest of a huge update ruined the model after a hub's crash

**Found by** an independent test of leads from the code.

**How it showed.** A run's only site made a step of 10,000 beside weights of 0.02, and its hub crashed while it took that update. The update was in no version, but the export's weights grew to about 200.

**Causes.** A site takes back only a lost update's codes. What those left out, up to 8% of the step, stays in its weights and goes into the next update. A running hub refuses that one too, but a new hub knew nothing of it.
A new hub had no usual size either, so it passed any step under 1,000. Our test showed that a whole step of 100 then counts, if the site offers it again.

**Fix.** The site carries both facts, since it outlives its hub. Each offer names the largest update beneath it that has no receipt, and the largest of the last 32 that hubs took.
The hub judges an update by the larger of its own size and the inherited one, with the same rule as before. An update that was sealed on top of a refused one says so, and any hub refuses it.

| Not taken | Why |
|---|---|
| Reset the site after every lost update | Each crash would drop all that the site trained while its hub was down |
| Recall the usual size from the ledger | A new head takes updates before it has the ledger. And the rest of a step of 0.3 would pass, though it is as large as the weights |
| The site judges its own update | A rank knows only its part, and the rule would be written twice |

**Tests.** `test_a_huge_step_stays_out_after_a_crash` exported weights of 101, 7.7 and 802 before the fix. `SessionTest.AnOfferNamesTheLargest*` draws receipts, losses and resets at random. `Screen.ANewOneJudges*` compares a new hub with an old one.

**Cost.** A site reads each update's codes once more, on its worker, while they are sent. We didn't time that.

**What stays.** A site that has had no update taken has no usual size. If its hub is new too, only the bound of 1,000 holds, as in a run's first round.
