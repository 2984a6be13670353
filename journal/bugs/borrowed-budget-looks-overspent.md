# A stripe that caught up on borrowed budget looked like overspending

**Found by** an independent test of the operator's tools.

**How it showed.** One disk of three stripes was replaced. The hub took 85% of its budget, but `status` showed 203%, and `HeadwaterOverBudget` fired.

**Cause.** `status` multiplied the head's rate by the number of stripes, and the budget's metric was the equal share, whatever the stripe had borrowed.

**Fix.** Machines tell each other their rates, and `status` adds them up. The metric is the share that the stripe has now.

**Test.** `test_a_stripe_that_catches_up_on_borrowed_budget_is_not_shown_over_budget`.

**Cost.** None.
