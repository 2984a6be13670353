# A loader's worker hung when it collected an ended site

**Found by** [the project's own suite](../unsteady-tests.md), which then hid it with `gc.freeze()`. A review of the known bugs showed it in a plain program.

**Cause.** A site that has left lies in cycles of references. After `destroy_process_group`, that garbage alone holds the groups. A forked child that collects one waits for threads which it lacks.

**Fix.** At a fork, the child keeps every site that hasn't been collected. The program's collector is untouched, and the suite no longer freezes.

**Considered.** Releasing the site's groups at `close`. But `catch_up` and `passes_done` still use them after `leave`, and the same garbage holds the job's own groups through the model.

**Test.** `test_a_loader_may_fork_after_the_site_and_its_groups_have_ended`. It costs nothing.
