# A NumPy line search was stopped as a loop of two optimizers

**Found by** an independent test of the clients. A loop began its step anew when the loss rose, as the manual allows. The fourth such step in a row ended the site.

**Cause.** [The guard](guessed-loads.md) against a loop that calls `before_update` for each of its optimizers counted every step that was begun again.

**Fix.** It counts only a step that changed something, and left untouched a stretch of values that its last try had written to. A new try writes to the same ones.

**Test.** `test_a_line_search_may_begin_every_step_anew`. The guard's test now gives each optimizer half of the array.

**Cost.** Two optimizers that write to the very same values make the calls and writes of a line search. A loop that begins a step for each now gets warnings that say so, and no error.
