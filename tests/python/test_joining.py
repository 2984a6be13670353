"""A new site gets all that was confirmed before it came, in whichever region."""

import numpy as np
from local_run import PATIENCE_S, LocalRun, headwater_command, step_until
from open_site import OpenSite

VALUES = 2**18


def test_a_phase_in_a_slow_region_goes_on_from_the_phase_that_has_just_left_another(tmp_path):
    random = np.random.default_rng(1)
    run = LocalRun(tmp_path / "run", "wan_bits = 8\nbeat = 0.1", non_voters=["south"])
    headwater_command("budget", run.folder, "--region=south", "--mbit-s=4")
    with run:
        for phase, region in enumerate(["south", "north"] * 3):
            model = {"w": np.zeros(VALUES, np.float32), "phases": np.zeros(1, np.float32)}
            site = run.join(OpenSite, model, buffers=["phases"], region=region)
            assert (model["phases"][0], site.progress.tokens) == (phase, 3 * phase)
            model["phases"] += 1
            for _ in range(3):
                model["w"] += random.standard_normal(VALUES, np.float32)
                site.step(1)
            site.leave(PATIENCE_S)
        assert run.exported()["phases"] == [6]


def test_a_hub_without_a_leader_still_admits_a_new_site(tmp_path):
    run = LocalRun(tmp_path / "run", non_voters=["south"])
    with run.served_apart() as hubs:
        weights = np.zeros(8, np.float32)
        first = run.join(OpenSite, {"w": weights}, region="south")
        step_until(lambda: first.version.number, lambda: weights.__iadd__(1), lambda: first.step(1))
        hubs["north"].kill()
        assert run.join(OpenSite, {"w": weights.copy()}, region="south").version.number > 0
