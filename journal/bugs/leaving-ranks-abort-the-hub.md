# Ranks that left with unequal steps aborted their hub

**Found by** an independent test of a hub's machines.

**How it showed.** One rank of a site passed on the last call and hung up. Another then offered one more step. The hub logged `unordered_map::at` and aborted, in 5 of 5 runs.

**Cause.** The refusal went to every rank without a part in the update, also to the one whose connection was gone. The refusal of a whole site had the same mistake.

**Fix.** Both go only to connected ranks.

**The same kind.** We read the other checks of `src/region`, and found one more way in. A hub without a model took a running site's model of any size, and so could run out of memory for a site of another run.
It now hangs up on such a site, which trains on and dials again. A refusal for good would end sound sites whose hub was restarted on too small a machine.

**Tests.** `UnrulySites.OnlyRanksThatStayHearThatTheyLeftWithUnequalSteps` and `StrangersModel.AHubDoesNotResumeFromOneThatItCannotHold`.
`UnrulySites.NothingThatTheySendEndsTheirHub` sends hellos, offers, claims and uploads with extreme values, in and out of turn, to a head with one stripe.
Without the fix, its third seed fails. With it, 12,000 more seeds found no other abort.

**Cost.** A hub with less memory than `headwater plan` asks for resumes no rounds until it has recovered.
