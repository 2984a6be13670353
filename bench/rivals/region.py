"""Makes a region's two sites one replica, which averages its gradients at every step.

The first site holds the optimizer and speaks to the other regions. It trains on alone while the
second is down, and that one rejoins at no cost, so a site's death never reaches the ring.
"""

import threading
from collections.abc import Callable
from multiprocessing.connection import Client, Connection, Listener
from queue import SimpleQueue

import torch
from job import Job
from model import Learner, assign, flat


def _address(job: Job, site: int) -> str:
    """An abstract socket, which only this region's network namespace can see."""
    return f"\0region-{site // job.sites_per_region}"


def _gradients(learner: Learner) -> list[torch.Tensor]:
    return [tensor.grad for tensor in learner.model.parameters() if tensor.grad is not None]


def _send(link: Connection, values: torch.Tensor) -> None:
    link.send_bytes(values.numpy().data)


def _receive(link: Connection) -> torch.Tensor:
    return torch.frombuffer(bytearray(link.recv_bytes()), dtype=torch.float32)


class FirstSite:
    def __init__(self, learner: Learner, job: Job, site: int) -> None:
        self._learner = learner
        self._second: Connection | None = None
        self._joining: SimpleQueue[Connection] = SimpleQueue()
        threading.Thread(
            target=self._accept, args=[Listener(_address(job, site))], daemon=True
        ).start()
        if job.began_at() is None:
            job.wait_for_all(site, "listening")
            self._second = self._joining.get()
            self._share_weights()

    def update(self, step: Callable[[], object]) -> None:
        if self._second:
            try:
                own = _gradients(self._learner)
                assign(own, (flat(own) + _receive(self._second)) / 2)
            except (EOFError, OSError):
                self._second = None
        step()
        if not self._joining.empty():
            self._second = self._joining.get()
        self._share_weights()

    def _accept(self, listener: Listener) -> None:
        while True:
            self._joining.put(listener.accept())

    def _share_weights(self) -> None:
        if self._second:
            try:
                _send(self._second, flat(self._learner.model.parameters()))
            except OSError:
                self._second = None


def attach_second_site(learner: Learner, job: Job, site: int) -> Callable[[], None]:
    job.wait_for_all(site, "listening")
    first = Client(_address(job, site))
    assign(learner.model.parameters(), _receive(first))
    job.wait_for_all(site, "up")

    def update() -> None:
        _send(first, flat(_gradients(learner)))
        assign(learner.model.parameters(), _receive(first))

    return update
