"""NumPy arrays that share memory."""

import numpy as np
import pytest
from headwater import HeadwaterError
from local_run import PATIENCE_S, step_until
from open_site import OpenSite


def test_one_array_under_two_names_is_shared_once(plain_run):
    ours, theirs = np.zeros((2, 300), np.float32)
    site = plain_run.join(OpenSite, {"embedding": ours, "head": ours})
    other = plain_run.join(OpenSite, {"embedding": theirs, "head": theirs[:]}, region="south")
    ours += 1
    site.step(decay={"head": 0})
    site.leave(PATIENCE_S)
    step_until(lambda: theirs[0] > 0.9, lambda: other.step(0))
    assert np.allclose(theirs, 1, atol=0.02)


@pytest.mark.parametrize("part", [slice(299, None), slice(0, 10)])
def test_other_overlaps_are_refused(run, part):
    memory = np.zeros(600, np.float32)
    with pytest.raises(HeadwaterError, match='"a" and "b" overlap'):
        run.join(OpenSite, {"a": memory[:300], "b": memory[part]})
