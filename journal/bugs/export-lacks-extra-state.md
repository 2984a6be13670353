# An export lacks a module's extra state (open)

**Found by** an independent test that compared the exports of 28 small models with their `state_dict`.

**How it showed.** A module with `get_extra_state`, or with a hook that adds a constant, saves a key that the export doesn't have.
A strict load then fails and names the key. All weights are right.

**Cause.** A run has only parameters and buffers. Keep state that must be exported in a buffer. It has no test.

**Seen on the way.** A hook that exchanges the names of two parameters of one shape fits a run of release 0.2.0 under the wrong names, so the site
gets the two exchanged. No real model is known to have such a hook.
