# A NumPy line search and a loop of two optimizers were taken for each other

**Found by** an independent test of the clients, and a reading of the changed tests.

**How it showed.** A loop began its step anew when the loss rose, as the manual allowed. The fourth such step in a row ended the site. Once that was mended, a loop that called `before_update`
for each of two optimizers of the same values lost the first one's work in every step, with only a warning.

**Cause.** One call had two meanings. Both loops call, write, call and write again. One wants the sum of its writes and the other only the last, so no rule on the values serves both.

**Fix.** The loop says which it means. `begin_again`, or `BeginAgain` in C++, gives a step up and undoes it. A second `before_update` that finds a parameter changed makes the step fail, the first time,
with an error that names both cures. Leaving still hands in the steps before it. The count of such steps and the comparison of what each try wrote are gone.

**What failed.** [The first guard](guessed-loads.md) counted every step that was begun again, which stopped line searches. The second counted only a step that left untouched what its last try had written to.
That missed two optimizers of the same values, and [still stopped a search in fp16](converged-line-search-is-refused.md). Both let a second optimizer that steps only now and then undo the first one's work.

**Considered.** A second call could keep the changes, which suits two optimizers. But a loop that relied on the undo would then send its bad tries as work, and so would one that gives a step up for a load, with no word.

**Tests.** `test_a_loop_that_begins_its_step_for_each_of_two_optimizers_is_stopped`, `test_a_line_search_may_begin_every_step_anew`, `test_a_step_that_has_changed_nothing_may_be_begun_twice`,
`Leaving.SendsOnlyTheLastTryOfAStepAndNoneThatWasBegunTwice` and `BeginningAgain.IsRefusedWithOverlap`.

**Cost.** A loop that relied on a second `before_update` to undo a try, or a load in the middle of a step, gets the error until it calls `begin_again` there.
