"""torchft's DiLoCo, which is Streaming DiLoCo when it has fragments or a delay.

At a period of 1, sites average their gradients instead, as torchft's DDP does.
"""

import logging
import os
import socket
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from datetime import timedelta
from functools import partial

import torch
from job import Job
from model import Learner, Transformer, assign, flat, fragments_of
from outer import outer_optimizer
from ring import ring_sum
from torch import nn
from torch._C._distributed_c10d import TCPStore, Work
from torch.utils._pytree import tree_map_only
from torchft import Manager, ProcessGroupGloo
from torchft.checkpointing import HTTPTransport
from torchft.coordination import LighthouseServer
from torchft.local_sgd import DiLoCo

from region import FirstSite, attach_second_site

LIGHTHOUSE_PORT = 7500
FETCH_TIMEOUT = timedelta(seconds=90)  # The model and its momentum take 42 s of a link.


class Pending(Work):
    def __init__(self, task: Future[None]) -> None:
        super().__init__()
        self._task = task

    def wait(self, timeout: timedelta | None = None) -> bool:
        self._task.result()
        return True

    def get_future(self) -> torch.futures.Future[None]:
        done: torch.futures.Future[None] = torch.futures.Future()
        done.set_result(self._task.result())
        return done


class NarrowGloo(ProcessGroupGloo):
    """Sends 4, 8, 16 or 32 bits a value. Without a GPU, torchft itself sends only the last."""

    def __init__(self, job: Job) -> None:
        self._usual_patience = timedelta(seconds=job.settings["timeout_s"])
        super().__init__(self._usual_patience)
        self._bits = job.settings["bits"]
        self._thread = ThreadPoolExecutor(1)
        self._patience = FETCH_TIMEOUT
        self._left_out: dict[int, torch.Tensor] = {}  # By rounding, for each fragment's next sum.
        self.fragment: Callable[[], int] = lambda: 0

    def configure(self, *arguments: object) -> None:
        """A new group's first sum waits for a replica that rejoins to fetch the model."""
        self._patience = FETCH_TIMEOUT
        super().configure(*arguments)

    def allreduce(self, tensors: list[torch.Tensor], opts: object) -> Work:
        if self._bits == 32:
            return super().allreduce(tensors, opts)
        return Pending(self._thread.submit(self._sum_or_hang_up, tensors[0]))

    def _sum_or_hang_up(self, values: torch.Tensor) -> None:
        """Closed connections carry a failure round the ring, so that no one waits out a timeout."""
        try:
            return self._sum(values)
        except RuntimeError as error:
            reason = str(error)
        self.shutdown()
        raise RuntimeError(reason)

    def _sum(self, values: torch.Tensor) -> None:
        began = time.monotonic()
        if self._bits <= 8:
            fragment = self.fragment()
            own = values + self._left_out.pop(fragment, 0)
            total, self._left_out[fragment] = ring_sum(self.parent, own, self._bits, self._patience)
            values.copy_(total)
            self._patience = self._usual_patience
        else:
            halves = values.bfloat16()
            self.parent.allreduce([halves]).wait()
            values.copy_(halves)
        logging.info("summed %d values in %.2f s", len(values), time.monotonic() - began)


class Transport(HTTPTransport):
    """Gives its region's address, since all regions share one host name."""

    def __init__(self, host: str, rejoin: bool) -> None:
        self._host, self._rejoin = host, rejoin
        super().__init__(FETCH_TIMEOUT, num_chunks=0)

    def send_checkpoint(self, state_dict: object, **details: object) -> None:
        """In bf16, which halves the time for which everyone waits."""
        halved = tree_map_only(torch.Tensor, torch.Tensor.bfloat16, state_dict)
        super().send_checkpoint(state_dict=halved, **details)

    def address(self) -> str:
        return super().address().replace(f"//{socket.gethostname()}:", f"//{self._host}:")

    def recv_checkpoint(self, **source: object) -> object:
        if not self._rejoin:
            os._exit(1)  # A site that fell behind leaves, and the rest go on.
        return super().recv_checkpoint(**source)


def make_manager(job: Job, site: int, store: TCPStore) -> Manager:
    os.environ["GLOO_SOCKET_IFNAME"] = next(n for _, n in socket.if_nameindex() if n != "lo")
    group, host = NarrowGloo(job), job.address_of(site)
    manager = Manager(
        group,
        load_state_dict=None,
        state_dict=None,
        min_replica_size=1,
        use_async_quorum=False,
        timeout=FETCH_TIMEOUT,
        quorum_timeout=timedelta(seconds=job.settings["quorum_timeout_s"]),
        rank=0,
        world_size=1,
        store_addr=host,
        store_port=store.port,
        lighthouse_addr=f"http://{job.addresses[-1]}:{LIGHTHOUSE_PORT}",
        replica_id=f"site{site:03}",  # Ranks follow these names, so a region's are adjacent.
        hostname=host,
        heartbeat_interval=timedelta(seconds=1),  # Ten a second would take much of a thin link.
        checkpoint_transport=Transport(host, job.settings.get("rejoin", True)),
        init_sync=False,
        quorum_retries=100,
    )
    group.fragment = lambda: manager.current_step() % job.settings.get("fragments", 1)
    return manager


def attach(learner: Learner, job: Job, site: int) -> Callable[[], object]:
    if job.settings.get("replica") != "region":
        return attach_replica(learner, job, site)
    if site % job.sites_per_region:
        return attach_second_site(learner, job, site)
    return partial(FirstSite(learner, job, site).update, attach_replica(learner, job, site))


def attach_replica(learner: Learner, job: Job, site: int) -> Callable[[], object]:
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    store = TCPStore(job.address_of(site), 0, is_master=True, wait_for_workers=False)
    manager = make_manager(job, site, store)
    wrap = every_step if job.settings["period"] == 1 else diloco_steps
    update = wrap(learner, job, manager)
    manager.register_state_dict_fn("store", lambda _: None, lambda: store.port)  # Keeps it alive.
    if job.began_at() is None:
        job.wait_for_all(site, "up")
        manager.start_quorum()  # Connects the ranks before the clock starts.
    return update


def every_step(learner: Learner, job: Job, manager: Manager) -> Callable[[], None]:
    def update() -> None:
        gradients = [t.grad for t in learner.model.parameters() if t.grad is not None]
        average = flat(gradients)
        manager.start_quorum()
        manager.allreduce(average).wait()
        if manager.should_commit():
            assign(gradients, average)
            learner.optimizer.step()
            job.snapshot(flat(learner.model.parameters()).numpy())

    return update


def diloco_steps(learner: Learner, job: Job, manager: Manager) -> Callable[[], None]:
    settings = job.settings
    fragments = fragments_of(learner.model, settings["fragments"])
    diloco = DiLoCo(
        manager,
        [nn.ParameterList(fragment) for fragment in fragments],
        learner.optimizer,
        [outer_optimizer(fragment, settings) for fragment in fragments],
        sync_every=settings["period"],
        use_bucketization=True,
        fragment_sync_delay=settings["delay"],
        fragment_update_alpha=settings["alpha"],
    ).__enter__()
    # A site that rejoins starts from the global weights, so that it fetches no inner state.
    manager.register_state_dict_fn("local", lambda _: diloco._restore_parameters(), lambda: 0)
    shared = Transformer(job.seed)

    def update() -> None:
        before = manager.current_step()
        learner.optimizer.step()
        if manager.current_step() != before:
            for tensors, fragment in zip(
                fragments_of(shared, len(fragments)), diloco._fragments, strict=True
            ):
                assign(tensors, flat(fragment.original_parameters.values()))
            job.snapshot(flat(shared.parameters()).numpy())

    return update


def serve_lighthouse(job: Job) -> None:
    _server = LighthouseServer(
        bind=f"{job.addresses[-1]}:{LIGHTHOUSE_PORT}",
        min_replicas=1,
        join_timeout_ms=1000 * job.settings["join_timeout_s"],
        quorum_tick_ms=20,
        heartbeat_timeout_ms=5000,
    )
    while True:
        time.sleep(3600)


if __name__ == "__main__":
    serve_lighthouse(Job.of_this_process())
