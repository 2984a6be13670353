"""Times what users wait for beside training: a join, an export, a restore, a drain and a start.

One hub runs on loopback, with a synthetic site that trains meanwhile.
"""

import argparse
import json
import os
import subprocess
import time
from pathlib import Path

from machines import Machines, seconds_until
from measuring import ROOT


def join(run: Machines, index: int, values: int) -> float:
    """From the start of the site's process until it has the model."""
    record = run.folder / f"site-{index}.jsonl"
    record.touch()
    credential = run.issue(0, f"site-{index}")
    run.start(
        *(f"site-{index}", 0, "headwater-site", "--kind=synthetic", f"--values={values}"),
        *(f"--hub={run.site_addresses(0)}", f"--credentials={credential}"),
        *(f"--name=site-{index}", f"--index={index}", "--sites=2", f"--record={record}"),
    )

    def has_model() -> bool:
        lines = record.read_text().split("\n")[:-1]
        return any(json.loads(line)["event"] == "model" for line in lines)

    return seconds_until(has_model)


def command(run: Machines, verb: str, *words: object) -> str:
    began = time.monotonic()
    line = run.command(0, "headwater", verb, run.folder, *words)
    with subprocess.Popen(line, stdout=subprocess.DEVNULL) as process:
        _, status, usage = os.wait4(process.pid, 0)
    if status != 0:
        raise SystemExit(f"{verb} failed")
    return f"{time.monotonic() - began:.1f} s, in {usage.ru_maxrss / 1e3:.0f} MB"


def measure(run: Machines, values: int) -> None:
    def show(what: str, figure: float | str) -> None:
        text = figure if isinstance(figure, str) else f"{figure:.1f} s"
        print(f"| {values / 1e6:.0f}M | {what} | {text} |", flush=True)

    def serve() -> None:
        for stripe in range(run.stripes):
            run.serve(0, stripe)

    def version() -> int:
        return int(run.status(0).get("version") or 0)

    run.format(1, 1, 100_000, beat=2.0, history=1)
    serve()
    show("The first site's join, which makes version 0", join(run, 0, values))
    seconds_until(lambda: version() >= 8)
    kept = version()
    show("pin", command(run, "pin", kept))
    show("Another site's join", join(run, 1, values))
    run.kill("site-1")
    seconds_until(lambda: version() >= kept + 8)
    show("export", command(run, "export", run.folder / "model.safetensors"))
    show("restore", command(run, "restore", kept))
    restored = version()
    seconds_until(lambda: version() >= restored + 8)
    show("drain", command(run, "drain"))
    for stripe in range(run.stripes):
        run.kill(run.name(0, stripe))
    serve()
    show("A start, until the hub serves", seconds_until(version))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--values", type=float, nargs="+", default=[10e6, 200e6])
    parser.add_argument("--stripes", type=int, default=2)
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin", help="the built programs")
    options = parser.parse_args()
    print("| Values | What | Takes |\n|---|---|---|")
    for values in options.values:
        with Machines(options.bin, options.stripes) as run:
            measure(run, int(values))


if __name__ == "__main__":
    main()
