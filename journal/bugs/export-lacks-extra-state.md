# An export lacks a module's extra state (open)

**Found by** an independent test that compared the exports of 28 small models with their `state_dict`.

**How it showed.** A module with `get_extra_state`, or with a hook that adds a constant, saves a key that the export doesn't have.
A strict load then fails and names the key. All weights are right.

**Cause.** A run has only parameters and buffers. Keep state that must be exported in a buffer.

**So far.** `join` warns of both kinds of key (`test_join_says_that_an_export_will_lack_extra_state`, and the test after it).

**Why it is still open.** We found no small fix that is sound.

| Option | Why not |
|---|---|
| Export any extra state | A safetensors file holds only tensors. For a dict or `None`, no such file loads strictly, whoever writes it |
| Store the first site's values once | Extra state may change at each step. The export would then load strictly with the values of step 0, so a loud error would become a silent one |
| Share tensors among it as buffers | A run's shapes are fixed, and state that is pickled into a tensor changes its length. Each step would have to call the module's hooks. Sites on two stacks, of which one has such state, would no longer fit one run |

A full fix needs a new kind of stored value: bytes of any length that one site's update carries into a version.

**Seen on the way.** A hook that exchanges the names of two parameters of one shape fits a run of release 0.2.0 under the wrong names, so the site
gets the two exchanged. No real model is known to have such a hook.

`test_saved_names.py` has a test that is expected to fail for each of the two.
