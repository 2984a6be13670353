"""Hivemind's averager: sites train on while their weights are averaged in the background.

This is the rule of hivemind.Optimizer with local updates. That class also tracks progress through
the hash table, which alone takes much of a link as thin as ours, so rounds follow the clock.
"""

import time
from collections.abc import Callable

import hivemind
from hivemind.averaging.control import StepControl
from hivemind.compression import Float16Compression, Uniform8BitQuantization
from job import Job
from model import Learner, assign, flat

FIRST_ROUND_S = 20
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


def _group_bits(site: int, groups: int) -> str:
    return "".join(str(site >> bit & 1) for bit in range(groups.bit_length() - 1))


def attach(learner: Learner, job: Job, site: int) -> Callable[[], object]:
    settings, weights = job.settings, list(learner.model.parameters())
    codec = {8: Uniform8BitQuantization, 16: Float16Compression}[settings["bits"]]()
    averager = hivemind.DecentralizedAverager(
        [tensor.detach().clone() for tensor in weights],
        join_table(job, site),
        prefix="rivals",
        target_group_size=settings["group"],
        initial_group_bits=_group_bits(site, len(job.step_ms) // settings["group"]),
        min_matchmaking_time=settings["matchmaking_s"],
        request_timeout=4,
        next_chunk_timeout=settings["timeout_s"],
        compression=codec,
        state_compression=Float16Compression(),
        declare_state_period=120,
        start=True,
    )
    if job.began_at() is not None and (state := averager.load_state_from_peers(timeout=120)):
        assign(weights, flat(state[1]))
    return Rounds(learner, job, averager).update


class Rounds:
    """Begins a round at each multiple of the period, and adds what it changed when it ends."""

    def __init__(self, learner: Learner, job: Job, averager: hivemind.DecentralizedAverager):
        self._learner, self._job, self._averager = learner, job, averager
        self._weights = list(learner.model.parameters())
        self._sent = flat(self._weights)
        self._round: StepControl | None = None
        self._number: float | None = None

    def update(self) -> None:
        self._learner.optimizer.step()
        if self._round and self._round.done():
            self._finish(self._round)
            self._round = None
        since_s = time.monotonic() - (self._job.began_at() or 0)
        number = (since_s - FIRST_ROUND_S) // self._job.settings["period_s"]
        if self._number not in (None, number) and not self._round:
            self._sent = flat(self._weights)
            with self._averager.get_tensors() as tensors:
                assign(tensors, self._sent)
            self._round = self._averager.step(wait=False, timeout=self._job.settings["timeout_s"])
        self._number = number

    def _finish(self, ended: StepControl) -> None:
        if ended.exception():
            return
        print(f"{time.monotonic():.1f}: averaged among {len(ended.result())}", flush=True)
        with self._averager.get_tensors() as tensors:
            average = flat(tensors)
        assign(self._weights, flat(self._weights) + average - self._sent)
        if len(ended.result()) > self._job.settings["group"] / 2:
            self._job.snapshot(average.numpy())
