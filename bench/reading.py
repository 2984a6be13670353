"""Times the Python reader with its peak memory, and `headwater tensorboard` on a long ledger.

One hub runs on loopback. A past version is made again from a checkpoint and the steps after it.
"""

import argparse
import multiprocessing
import sys
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

from machines import Machines, seconds_until
from measuring import ROOT

sys.path.insert(0, str(ROOT / "python"))
import headwater

REPEATS = 3
CLOSING_S = 20  # For the closing version, after which the newest stays in memory.


def peak_mb() -> float:
    return int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) / 1e3


def model_for(version: headwater.HeldVersion) -> Any:
    import headwater.pytorch.model.loading  # noqa: F401  Its first import isn't timed.
    import torch

    model = torch.nn.Module()
    for tensor in version.tensors:
        *path, name = tensor.name.split(".")
        owner = model
        for word in path:
            owner.add_module(word, getattr(owner, word, torch.nn.Module()))
            owner = getattr(owner, word)
        setattr(owner, name, torch.nn.Parameter(torch.ones(tensor.shape)))
    return model


def read(hub: str, credential: Path, number: int, way: str) -> tuple[float, float]:
    """The seconds, and the MB by which the process's peak grows."""
    version = headwater.Reader(hub, credential).hold(number)
    model = model_for(version) if way == "load_into" else None
    before, began = peak_mb(), time.monotonic()
    if model is not None:
        version.load_into(model)
    else:
        sum(1 for _ in getattr(version, way)())
    return time.monotonic() - began, peak_mb() - before


def time_reader(options: argparse.Namespace, values: int) -> None:
    with Machines(options.bin, options.stripes, spares=0) as run:
        run.format(1, 1, 100_000, wan_bits=1.2, beat=1.0)
        for stripe in range(options.stripes):
            run.serve(0, stripe)
        hub, credential = run.site_addresses(0), run.issue(0, "site")
        words = (f"--hub={hub}", f"--credentials={credential}", f"--record={run.folder}/record")
        kind = ("--name=site", "--kind=synthetic", f"--values={values}", "--step-ms=200")
        run.start("site", 0, "headwater-site", *words, *kind)
        seconds_until(lambda: (run.status(0).get("version") or 0) > options.steps)
        run.kill("site")
        run.ask(0, "drain").check_returncode()
        time.sleep(CLOSING_S)
        for age, number in {"newest": run.status(0)["version"], "past": options.steps}.items():
            for way in options.ways:
                found = []
                for _ in range(REPEATS):
                    with ProcessPoolExecutor(1, multiprocessing.get_context("fork")) as apart:
                        found.append(apart.submit(read, hub, credential, number, way).result())
                times, peaks = zip(*found, strict=True)
                print(
                    f"{values:>13,} values, {age:6} {way:9} "
                    f"{min(times):5.2f} to {max(times):5.2f} s, {max(peaks):4.0f} MB more",
                    flush=True,
                )


def time_curves(options: argparse.Namespace, versions: int) -> None:
    with Machines(options.bin, 1, spares=0) as run:
        run.format(8, 1, 1000)
        run.start("writer", 0, "bench-aging", run.folder, 0, f"--versions={versions}")
        run.processes["writer"].wait()
        run.serve(0, 0)
        seconds_until(lambda: bool(run.status(0).get("version")))
        times = []
        for _ in range(REPEATS):
            began = time.monotonic()
            run.ask(0, "tensorboard", run.folder / "curves").check_returncode()
            times.append(time.monotonic() - began)
        size = sum(file.stat().st_size for file in run.folder.glob("curves/*/*"))
        print(
            f"{versions:>13,} versions: {min(times):.2f} to {max(times):.2f} s, {size / 1e6:.1f} MB"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--values", type=int, nargs="*", default=[10_000_000, 200_000_000])
    parser.add_argument(
        "--ways",
        nargs="+",
        default=["shards", "arrays", "load_into"],
        help="the last needs PyTorch",
    )
    parser.add_argument("--stripes", type=int, default=1)
    parser.add_argument(
        "--steps", type=int, default=8, help="between the past version and its checkpoint"
    )
    parser.add_argument("--versions", type=int, nargs="*", default=[1000, 600_000])
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin", help="the built programs")
    options = parser.parse_args()
    for values in options.values:
        time_reader(options, values)
    for versions in options.versions:
        time_curves(options, versions)


if __name__ == "__main__":
    main()
