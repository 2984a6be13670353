"""Hivemind's optimizer with local updates: sites average their weights in the background."""

import time
from collections.abc import Callable

import hivemind
from hivemind.compression import Float16Compression, Uniform8BitQuantization
from job import Job
from model import Learner, flat

ENTRY_SITES = 4  # A site that starts again needs one of them alive.


def join_table(job: Job, site: int) -> hivemind.DHT:
    """Knows no peers but this run's, and looks for no routers or relays."""
    first_start = job.began_at() is None
    while site and not job.path("peer-0").exists():
        time.sleep(0.1)
    entries = range(min(site, 1)) if first_start else set(range(ENTRY_SITES)) - {site}
    table = hivemind.DHT(
        initial_peers=[job.path(f"peer-{entry}").read_text() for entry in entries],
        host_maddrs=[f"/ip4/{job.address_of(site)}/tcp/0"],
        use_ipfs=False,
        use_relay=False,
        auto_nat=False,
        nat_port_map=False,
        startup_timeout=60,
        wait_timeout=10,
        start=True,
    )
    file = job.path(f"peer-{site}.new")
    file.write_text(str(table.get_visible_maddrs()[0]))
    file.rename(file.with_suffix(""))
    return table


def attach(learner: Learner, job: Job, site: int) -> Callable[[], object]:
    settings = job.settings
    codec = {8: Uniform8BitQuantization, 16: Float16Compression}[settings["bits"]]()
    optimizer = hivemind.Optimizer(
        dht=join_table(job, site),
        run_id="rivals",
        optimizer=learner.optimizer,
        batch_size_per_step=1,
        target_batch_size=settings["period"] * len(job.step_ms),
        use_local_updates=True,
        delay_state_averaging=True,
        matchmaking_time=settings["matchmaking_s"],
        averaging_timeout=settings["timeout_s"],
        next_chunk_timeout=settings["timeout_s"] / 2,
        state_averaging_compression=codec,
        load_state_compression=codec,
        averager_opts={"request_timeout": 4, "target_group_size": len(job.step_ms)},
        tracker_opts={"min_refresh_period": settings["refresh_s"]},
        verbose=True,
    )
    averager = optimizer.state_averager
    apply_average = averager._apply_averaging_results_

    def snapshot_and_apply() -> None:
        with averager.get_tensors() as tensors:
            job.snapshot(flat(tensors).numpy())
        apply_average()

    averager._apply_averaging_results_ = snapshot_and_apply
    return optimizer.step
