# An export lacks a module's extra state (open)

**Found by** an independent test that compared the exports of 28 small models with their `state_dict`.

**How it showed.** A module with `get_extra_state`, or with a hook that adds a constant, saves a key that the export doesn't have.
A strict load then fails and names the key. All weights are right.

**Cause.** A run has only parameters and buffers. Keep state that must be exported in a buffer.

**So far.** `join` warns of each model with `get_extra_state` (`test_join_says_that_an_export_will_lack_extra_state`). A key that a hook adds gets no warning.
Extra state may be any Python object, and may change at each step, so to export it needs a new kind of stored value.

**Seen on the way.** A hook that exchanges the names of two parameters of one shape fits a run of release 0.2.0 under the wrong names, so the site
gets the two exchanged. No real model is known to have such a hook.
