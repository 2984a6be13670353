"""Sites that trained apart hand in their work one after another."""

import numpy as np
import pytest
from known_bug import known_bug
from local_run import PATIENCE_S, LocalRun, headwater_command, step_until
from open_site import OpenSite

STEPS = 30


@pytest.mark.parametrize(
    ("apart_in", "regions"),
    [("drain", ["north"] * 3), ("drain", ["north", "south"]), ("outage", ["north"] * 3)],
    ids=["drained sites", "drained regions", "sites without a hub"],
)
def test_sites_that_trained_apart_and_leave_in_turn_are_averaged(tmp_path, apart_in, regions):
    # No work is discounted for its age, and the rule has no gain that could overshoot by itself.
    with LocalRun(tmp_path / "run", LocalRun.PREDICTABLE, regions=sorted(set(regions))) as run:
        models = [np.zeros(100, np.float32) for _ in regions]
        sites = [
            run.join(OpenSite, {"w": weights}, region=region, largest_step=0.5)
            for weights, region in zip(models, regions, strict=True)
        ]
        step_until(
            lambda: all(site.receipts and site.version.number >= 3 for site in sites),
            lambda: [site.step(10) for site in sites],
        )
        if apart_in == "drain":
            headwater_command("drain", run.folder)
        else:
            run.crash()
        for _ in range(STEPS):
            for site, weights in zip(sites, models, strict=True):
                weights += 0.2 * (1 - weights)
                site.step(10)
        assert np.allclose(models, 1, atol=0.01)
        if apart_in == "outage":
            run.start()
        for site in sites:
            site.leave(PATIENCE_S)
        headwater_command("drain", run.folder)
        exported = run.exported()["w"].mean()
        assert exported > 0.9
        with known_bug("each site's work is weighed as if those who left had done none"):
            assert exported < 1.2
