"""What `leave` and `is_handed_in` say of a site's last step."""

import numpy as np
import pytest
from headwater import ArraySite, UnavailableError
from local_run import PATIENCE_S


def site_after_a_step(run, before_step=lambda: None):
    weights = np.zeros(300, np.float32)
    site = run.join(ArraySite, {"w": weights})
    before_step()
    weights += 1
    site.step()
    return site


def test_applied_work_is_handed_in_however_often_the_site_leaves(run):
    site = site_after_a_step(run)
    assert not site.is_handed_in
    for within_s in (PATIENCE_S, PATIENCE_S, 0):
        site.leave(within_s)
        assert site.is_handed_in


def test_leaving_again_confirms_nothing_that_the_first_call_did_not(run):
    site = site_after_a_step(run, run.stop)
    for within_s in (0.1, PATIENCE_S, 0):
        with pytest.raises(UnavailableError, match="wasn't confirmed"):
            site.leave(within_s)
        assert not site.is_handed_in


def test_leaving_after_closing_confirms_nothing(run):
    with site_after_a_step(run) as site:
        site.close()
    with pytest.raises(UnavailableError, match="was closed"):
        site.leave(PATIENCE_S)
    assert not site.is_handed_in
