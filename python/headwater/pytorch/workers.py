"""Lets a DataLoader's workers outlive a SIGTERM that is meant for the loop.

Slurm and torchrun signal every process of a job. If the workers died of that, torch would raise in
the loop, which then could neither save nor leave. Workers still end with the loop's process.
"""

import multiprocessing
from collections.abc import Callable

from torch.utils.data._utils import signal_handling, worker

from headwater import _native

_torch_loop: Callable[..., None] = worker._worker_loop


def shield_workers() -> None:
    """Covers the workers that start from now on, whether they are forked or spawned."""
    vars(worker)["_worker_loop"] = _shielded_loop


def _shielded_loop(*arguments: object) -> None:
    loop_process = multiprocessing.parent_process()
    assert loop_process is not None
    pid = loop_process.pid or 0
    set_torch_handlers = vars(signal_handling)["_set_worker_signal_handlers"]

    def set_handlers() -> None:
        set_torch_handlers()
        _native.obey_sigterm_only_from(pid)

    vars(signal_handling)["_set_worker_signal_handlers"] = set_handlers
    _torch_loop(*arguments)
