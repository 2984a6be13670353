# `drain` waited for an idle hub that was cut off, and hid that it had drained a hub that was down

**Found by** an independent test of the fix that put [drains into the ledger](drain-ends-without-resume.md). That fix had caused both.

**How it showed.** The sites had left, and one hub was cut off from the others, but not from the operator. `drain` waited five minutes and failed.
And `drain --region` for a hub that was down failed with "no hub answered", though the ledger had the drain. That hub came back drained.

**Cause.** The command took a hub for at rest only once that hub's ledger had the drain. And it returned early if none of its targets answered, as was right while only they kept the drain.

**Fix.** A hub without a leader is at rest if none of its sites trains and it has no unjudged work. `drain` names it as cut off. Every failure after the order says that the drain lasts.

**Tests.** `test_a_drain_names_a_hub_that_is_cut_off_and_waits_only_if_that_has_work` and `test_the_drain_of_a_hub_that_is_down_says_that_it_lasts`.

**Cost.** None.
