"""Lets a DataLoader's workers outlive a SIGTERM that is meant for the loop.

Slurm and torchrun signal every process of a job. If the workers died of that, torch would raise in
the loop, which then could neither save nor leave. Workers still end with the loop's process.
"""

import multiprocessing
import os
import threading
from collections.abc import Callable

from torch.utils.data._utils import signal_handling, worker

from headwater import _native

_torch_loop: Callable[..., None] = worker._worker_loop
_set_torch_handlers = vars(signal_handling)["_set_worker_signal_handlers"]


def shield_workers() -> None:
    """Covers the workers that start from now on. Those of torchdata must be forked."""
    vars(signal_handling)["_set_worker_signal_handlers"] = _set_handlers
    vars(worker)["_worker_loop"] = _shielded_loop


def _shielded_loop(*arguments: object) -> None:
    shield_workers()  # A spawned worker has inherited nothing.
    _torch_loop(*arguments)


def _set_handlers() -> None:
    _set_torch_handlers()
    if (loop := multiprocessing.parent_process()) is None or loop.pid is None:
        return

    def end_with_loop() -> None:
        """Torch's watchdog leaves a worker waiting to send its last batches to nobody."""
        loop.join()
        os._exit(0)

    threading.Thread(target=end_with_loop, daemon=True).start()
    _native.obey_sigterm_only_from(loop.pid)
