"""Open bugs of a site's ranks that need no framework."""

import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from headwater import HeadwaterError, _native
from headwater.arrays import TYPES
from headwater.records import Plan
from headwater.settings import find_settings
from headwater.site import Site
from known_bug import known_bug
from local_run import step_until
from open_site import OpenSite


def join_rank(half, rank, hub, credentials):
    native = _native.Site()
    native.add("w", (256,), False, [], half, 128 * rank, TYPES["float32"])
    return Site(native, find_settings(hub, credentials, None, None), False, rank, 2)


def test_a_rank_learns_its_updates_fate_though_its_hub_and_its_peer_ended(voting_run):
    def join(rank):
        return voting_run.join(join_rank, halves[rank], rank, name="both")

    def step(seal):
        for each, half in zip(ranks, halves, strict=True):
            each._native.before_update()
            half += 0.001
            each._native.report_decay([], False)
            each._native.step(1, Plan(False, seal, 0))

    halves = np.ones((2, 128), np.float32)
    with ThreadPoolExecutor() as pool:
        ranks = [*pool.map(join, range(2))]
    step(seal=False)
    step_until(lambda: all(Plan(*each._native.plan()).seal for each in ranks))
    voting_run._hubs.processes["north"].send_signal(signal.SIGSTOP)
    step(seal=True)
    voting_run.crash()
    ranks[1].close()
    voting_run.start()
    other = voting_run.join(OpenSite, {"w": np.ones(256, np.float32)})
    step_until(lambda: other.version.number > 3, lambda: other.step(1))
    with pytest.raises(HeadwaterError) as raised:
        ranks[0].leave(5)
    with known_bug("its peer might have heard a refusal"):
        assert "no verdict" not in str(raised.value)
