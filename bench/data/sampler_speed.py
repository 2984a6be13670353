"""What a loop pays for the run's batches, for small and huge data sets, with a real hub.

The times are those for taking a batch and for the step that names it, on a tiny model. A step
pauses for 5 ms.
"""

import argparse
import tempfile
import time
from pathlib import Path

import headwater
import numpy as np
from local_run import LocalRun, headwater_command

CASES = [(10**3, 8), (10**6, 8), (10**10, 8), (10**10, 4096), (10**10, 65_536), (2**48, 1024)]


def measure(run: LocalRun, size: int, batch: int, steps: int) -> None:
    weights = np.zeros(256, np.float32)
    site = run.join(headwater.ArraySite, {"w": weights}, merge_early=True)
    began = time.perf_counter()
    batches = iter(site.batches(headwater.Data("rows", size, passes=None), batch))
    open_s, walls, cpus = time.perf_counter() - began, [], []
    for _ in range(steps):
        began, cpu_began = time.perf_counter(), time.thread_time()
        indices = next(batches)
        site.before_update()
        weights += 0.001
        with site.training(indices):
            site.step(batch, arrays={"w": weights}, decay=0)
        walls.append(1e6 * (time.perf_counter() - began))
        cpus.append(1e6 * (time.thread_time() - cpu_began))
        time.sleep(0.005)
    site.leave()
    began = time.perf_counter()
    headwater_command("data", run.folder, "--from=0")
    list_s = time.perf_counter() - began
    times = f"{np.median(cpus):7.0f} {np.median(walls):10.0f} {np.mean(walls):8.0f}"
    print(f"{size:8.0e} {batch:6} {open_s:7.2f} {times} {max(walls) / 1e3:9.1f} {list_s:8.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--steps", type=int, default=1000)
    steps = parser.parse_args().steps
    print(" samples  batch  open s  CPU us  median us  mean us  worst ms  `data` s")
    for size, batch in CASES:
        with tempfile.TemporaryDirectory() as folder, LocalRun(Path(folder, "run"), "") as run:
            measure(run, size, batch, steps)
    for rows, tokens in [(10**3, 64), (10**10, 2048)]:
        began = time.perf_counter()
        headwater.Data.of(np.broadcast_to(np.arange(tokens), (rows, tokens)))
        print(f"Data.of, {rows:.0e} rows of {tokens} tokens: {time.perf_counter() - began:.3f} s")


if __name__ == "__main__":
    main()
