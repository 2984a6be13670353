# A loop's silent skip counts as trained, and sets that differ in a few rows pass as one (open)

**Found by** a reading of the manual against P9.

**A silent skip.** These two loops make the same calls to the site:

```python
for batch in islice(batches, 5, None):  # It drops five batches. A queue of its own does the same.
    train(batch)
    step()

for count, batch in enumerate(batches):  # Its first step accumulates six.
    train(batch)
    if count >= 5:
        step()
```

A count of backward passes doesn't tell them apart, since a loop may join its batches into one pass. Nor do tokens, whose number for each sample the site doesn't know.
To name only a step's last batch would make every accumulating loop repeat its data. So the loop must say it, with `give_back` or `per_step`.
What can be seen is now seen: threads, a `DataLoader`'s errors, a resuming `StatefulDataLoader` and loss scalers.

**Unread rows.** Two sets of terabytes that differ in one row look the same to any digest that doesn't read that row. To read all of it at each start of each site would take hours.
`Data(name, size)` states the identity instead.

**Tests.** `test_batches_that_a_loop_passes_over_without_a_word_are_not_done` and `test_large_sets_that_differ_in_one_row_are_two_sets` are expected to fail.

**The silent skip is fixed in 0.5.0:** [a step now names its batches](../tickets.md), and one that no step names comes again. Its test passes.
