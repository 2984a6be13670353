"""Runs the commands of docs/benchmarks.md again, and writes their output into that page.

Each is the first line of a `console` block, after "$ ". One that fails keeps its old output.
"""

import argparse
import re
import subprocess
import sys
from pathlib import Path

from measuring import ROOT

BLOCK = re.compile(r"^```console\n\$ (?P<command>[^\n]+)\n.*?^```$", re.MULTILINE | re.DOTALL)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="?", default="", help="only the commands with this text")
    parser.add_argument("--page", type=Path, default=ROOT / "docs/benchmarks.md")
    arguments = parser.parse_args()
    page = arguments.page.read_text()
    blocks = [block for block in BLOCK.finditer(page) if arguments.only in block["command"]]
    if not blocks:
        sys.exit(f"{arguments.page} has no such command")
    failed = False
    for block in blocks:
        command = block["command"]
        print(f"$ {command}", flush=True)
        done = subprocess.run(
            command, shell=True, cwd=ROOT, stdout=subprocess.PIPE, text=True, check=False
        )
        print(done.stdout)
        if done.returncode != 0:
            print(f"It failed with {done.returncode}, so the page keeps its old output.")
            failed = True
            continue
        page = page.replace(block[0], f"```console\n$ {command}\n{done.stdout.rstrip()}\n```")
        arguments.page.write_text(page)
    return int(failed)


if __name__ == "__main__":
    sys.exit(main())
