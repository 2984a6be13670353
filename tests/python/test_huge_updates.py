"""Nothing of a huge step reaches a version, though its hub crashes before it can refuse that."""

import signal

import numpy as np
import pytest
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
