"""The bytes that one rank of a tensor-parallel site sends and gets, for each value that it holds.

    PYTHONPATH=lab:python:tests/python python bench/client/shares.py --width 1280 --hidden 3456

The model is one Llama layer. Bytes are counted at the rank's socket, so they include TLS.
"""

import argparse
import os
import socket
import struct
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

import headwater
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import parallel

UPDATES = 10
TCP_INFO_BYTES = struct.Struct("120x 2Q")  # Acknowledged and received.


def moved_bytes() -> torch.Tensor:
    port = int(os.environ["HEADWATER_HUB"].rpartition(":")[2])
    for descriptor in os.listdir("/proc/self/fd"):
        with suppress(OSError), socket.fromfd(int(descriptor), socket.AF_INET, 0) as link:
            if link.getpeername()[1] == port:
                info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, TCP_INFO_BYTES.size)
                return torch.tensor(TCP_INFO_BYTES.unpack(info))
    raise RuntimeError("the rank has no connection to its hub")


def run_rank(width: int, hidden: int) -> None:
    dist.init_process_group("gloo")
    shapes = {name: (width, width) for name in "qkvo"}
    shapes |= {"gate": (width, hidden), "up": (width, hidden), "down": (hidden, width)}
    model = nn.ModuleDict({name: nn.Linear(*shape, bias=False) for name, shape in shapes.items()})
    plan: dict[str, parallel.ParallelStyle] = dict.fromkeys(shapes, parallel.ColwiseParallel())
    plan["o"] = plan["down"] = parallel.RowwiseParallel()
    parallel.parallelize_module(model, init_device_mesh("cpu", (dist.get_world_size(),)), plan)
    optimizer = torch.optim.SGD(model.parameters(), 1e-3)
    for each in model.parameters():
        each.grad = each.detach().clone()

    def after_updates(count: int) -> torch.Tensor:
        """The ranks stop, and so does the traffic once their last model is in."""
        is_done = torch.tensor(0)
        while not is_done:
            optimizer.step()
            time.sleep(0.05)
            is_done.fill_(len(site.receipts) >= count)
            dist.all_reduce(is_done, dist.ReduceOp.MIN)
        time.sleep(2)
        return torch.tensor([*moved_bytes(), len(site.receipts)])

    with headwater.join(model, optimizer) as site:
        before = after_updates(2)
        sent, got, updates = after_updates(2 + UPDATES) - before
    share = sum(each.numel() for each in model.parameters()) / dist.get_world_size()
    worst = torch.tensor([sent, got]) / updates
    dist.all_reduce(worst, dist.ReduceOp.MAX)
    if dist.get_rank() == 0:
        cells = [f"{each / 1e6:.2f} | {8 * each / share:.2f}" for each in worst]
        print(f"| {dist.get_world_size()} | {' | '.join(cells)} |")
    dist.destroy_process_group()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--width", type=int, default=1280)
    parser.add_argument("--hidden", type=int, default=3456)
    parser.add_argument("--ranks", type=int, nargs="+", default=[1, 2, 4, 8])
    options = parser.parse_args()
    if "RANK" in os.environ:
        run_rank(options.width, options.hidden)
        return
    from local_run import LocalRun, output_of  # The ranks' path lacks it.

    print("| Ranks | Sent, MB | Bits a value | Got, MB | Bits a value |\n" + "|---" * 5 + "|")
    for ranks in options.ranks:
        launcher = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
        with (  # With so long a beat, no version adds a model of its own.
            tempfile.TemporaryDirectory() as folder,
            LocalRun(Path(folder, "run"), "beat = 60", regions=["north"]) as run,
        ):
            job = run.python(*launcher, f"--nproc-per-node={ranks}", __file__, *sys.argv[1:])
            print(output_of(job), end="", flush=True)


if __name__ == "__main__":
    main()
