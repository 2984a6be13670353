"""Nothing of a huge step reaches a version, though its hub crashes before it can refuse that."""

import signal
from contextlib import nullcontext

import numpy as np
import pytest
from headwater import RefusedError
from local_run import PATIENCE_S, LocalRun, step_until
from open_site import OpenSite


@pytest.mark.parametrize(("size", "is_lost"), [(100, False), (100, True), (10_000, True)])
def test_a_huge_step_stays_out_after_a_crash(tmp_path, size, is_lost):
    random = np.random.default_rng(1)
    run = LocalRun(tmp_path / "run", f"{LocalRun.QUICK}\nlan_bits = 5", regions=["north"])
    with run.served_apart() as hubs:
        weights = 0.02 * random.standard_normal(4096, np.float32)
        site = run.join(OpenSite, {"w": weights}, largest_step=1e-4)

        def step(size=1e-4):
            np.add(weights, size * random.standard_normal(4096, np.float32), out=weights)
            site.step(16)

        def applied():
            return sum(each.verdict == "applied" for each in site.receipts)

        step_until(lambda: applied() >= 3, step)
        step_until(lambda: site.receipts[-1].verdict == "applied")
        hubs["north"].send_signal(signal.SIGSTOP)
        step(size)
        run.crash()
        if is_lost:  # A site can't offer its codes to a hub that takes others.
            file = run.folder / "cluster.toml"
            file.write_text(file.read_text().replace("lan_bits = 5", "lan_bits = 8"))
        last = site.receipts[-1].last_update
        run.start()
        step_until(
            lambda: any(e.verdict == "applied" and e.last_update > last + 3 for e in site.receipts),
            step,
        )
        site.leave(PATIENCE_S)
        assert run.exported()["w"].std() < 0.05


def test_one_block_is_bounded_though_the_whole_update_of_a_large_model_has_room(tmp_path):
    """The whole may have a length of 1.5 x 4,096 steps, and a block one of 1.5 x 2,048."""
    with LocalRun(tmp_path / "run", regions=["north"]) as run:
        for values, refusal in ((1, "a part of it is 1.63 times"), (2500, "")):
            weights = np.zeros(1 << 24, np.float32)
            site = run.join(OpenSite, {"w": weights}, largest_step=1e-4)
            weights[: values * 4096 : 4096] += 0.5 / values**0.5
            site.step(1)
            with pytest.raises(RefusedError, match=refusal) if refusal else nullcontext():
                site.leave(PATIENCE_S)
