# The count of repeats differed from their list

**How it showed.** Once, `headwater data` counted 1,592 repeats, and their list had 1,568. The commands weren't kept, so which cause below it was is unknown.

**Two versions.** Each command reads the version that is newest when it starts. In a trial, two regions padded every batch with repeats for 857 versions,
through a crash of all hubs. The count was compared 121 times with a list that was taken just after it.

| The list | Differed from the count |
|---|---|
| `--from 0 --samples` | 116 times |
| The same, with `--to` the count's version | Never |

That is no bug, and the manual now says how to compare the two.

**Barred repeats.** A list in JSON has barred samples under `barred`, apart from `indices`. The text printed both for a pass, but only `indices` for repeats.
So after `data skip --samples`, the text listed fewer repeats than it counted.

**Fix.** One function prints both kinds of list.

**Test.** `test_the_count_of_repeats_is_that_of_their_list`.
