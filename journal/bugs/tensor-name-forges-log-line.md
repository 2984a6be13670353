# A tensor's name could write a line into a hub's log

**Found by** an independent test of the operator's tools.

**How it showed.** A site that was refused for a tensor with a line end in its name left a line of its own making, with a raw escape code.

**Cause.** Each call that logged a peer's text had to escape it, and some didn't.

**Fix.** The log's sink escapes every line, with the function that the commands use.

**Test.** `test_a_tensors_name_writes_no_line_of_its_own_into_the_log`, in `tests/cli/test_looking.py`.
