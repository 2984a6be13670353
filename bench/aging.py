"""Times a hub's restarts and takeovers in a new run and in an old one.

The ledger's entries are those of 8 regions of 12 sites. Three of the regions run, behind the WAN
emulator, each with one site. The model is tiny, so that only the run's age costs time.
"""

import argparse
import time
from pathlib import Path

from machines import Machines, proc_number, seconds_until
from measuring import ROOT

REGIONS, REPLICAS = 8, 3
COLUMNS = ("Versions", "Fault", "Work counts, s", "Whole, s", "Head: read, MB", "Memory, MB")


def incarnation_at_work(run: Machines, region: int) -> int:
    """The newest whose work is in a version, as another region's hub sees it."""
    deltas = (
        [int(number) for number in judgement["delta"].split("/")]
        for entry in run.objects((region + 1) % REPLICAS, "ledger", "--last=4")
        for judgement in entry["judgements"]
        if judgement["verdict"] == "applied"
    )
    return max((delta[1] for delta in deltas if delta[0] == region), default=0)


def is_whole(run: Machines, region: int) -> bool:
    status = run.status(region)
    return bool(status.get("version")) and not status["waiting_for"]


def vote_after_vouching(run: Machines) -> bool:
    """The written disks can't prove that they are current, and most regions never answer."""
    waiting = [region for region in range(REPLICAS) if not run.status(region).get("voting")]
    for region in waiting:
        run.ask(region, "vouch")
    return not waiting


def start(run: Machines, versions: int, options: argparse.Namespace) -> None:
    run.emulate_wan(REGIONS, options.rtt_ms, options.mbit_s)
    run.format(REGIONS, REPLICAS, options.mbit_s, beat=1.0)
    for region in range(REPLICAS):
        words = (run.folder, region, f"--versions={versions}")
        run.start(f"writer-{region}", region, "bench-aging", *words)
    for region in range(REPLICAS):
        if run.processes[f"writer-{region}"].wait() != 0:
            raise SystemExit(run.log(f"writer-{region}"))
    for region in range(REPLICAS):
        for stripe in range(run.stripes):
            run.serve(region, stripe)
        run.issue(region, "site")
        run.start(f"site-{region}", region, "bench-aging", run.folder, region)
        run.serve(region, run.stripes)  # A hub takes no word for its disk while its spare is down.
    seconds_until(lambda: vote_after_vouching(run))
    for region in range(REPLICAS):
        run.kill(run.name(region, run.stripes), wipe=True)
    seconds_until(lambda: all(incarnation_at_work(run, region) > 1 for region in range(REPLICAS)))


def recover(run: Machines, region: int, lost: int, by: int, wipe: bool) -> list[str]:
    before = incarnation_at_work(run, region)
    head = run.name(region, by if lost == 0 else 0)
    read = 0 if lost == 0 else proc_number(run.processes[head], "io", "rchar")
    run.kill(run.name(region, lost), wipe)
    began = time.monotonic()
    run.serve(region, by)
    counts_s = seconds_until(lambda: incarnation_at_work(run, region) > before)
    read = proc_number(run.processes[head], "io", "rchar") - read
    seconds_until(lambda: is_whole(run, region))
    whole_s = time.monotonic() - began
    memory_kib = proc_number(run.processes[head], "status", "VmHWM")
    if run.objects(region, "ledger", "--delta=0/1/1")[0]["version"] != 1:
        raise SystemExit("the hub has lost the run's first verdict")
    return [f"{counts_s:.1f}", f"{whole_s:.1f}", f"{read / 1e6:.0f}", f"{memory_kib / 1e3:.0f}"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--versions", type=int, nargs="+", default=[100, 600_000])
    parser.add_argument("--stripes", type=int, default=12)
    parser.add_argument("--rtt-ms", type=float, default=140)
    parser.add_argument("--mbit-s", type=float, default=1000)
    parser.add_argument("--bin", type=Path, default=ROOT / "build/bin", help="the built programs")
    options = parser.parse_args()
    faults = {
        "A worker restarts": (1, 1, False),
        "The head restarts": (0, 0, False),
        "The head is emptied": (0, 0, True),
        "A cold spare takes the head": (0, options.stripes, False),
    }
    print("|", " | ".join(COLUMNS), "|\n" + "|---" * len(COLUMNS) + "|")
    for versions in options.versions:
        with Machines(options.bin, options.stripes, spares=1) as run:
            start(run, versions, options)
            region = 1 if run.status(0)["leader"] == "r0" else 0
            for fault, how in faults.items():
                cells = [f"{versions:,}", fault, *recover(run, region, *how)]
                print("|", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
