"""Calls the built `headwater` command."""

import json
import subprocess
import time
from pathlib import Path

BIN = Path(__file__).resolve().parents[2] / "build" / "bin"
REGIONS = ["north", "east", "west"]


def call(*arguments):
    command = [BIN / "headwater", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)


def output(*arguments):
    result = call(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def refusal(*arguments):
    result = call(*arguments)
    assert result.returncode == 1, result.stdout + result.stderr
    return result.stderr


def objects(*arguments):
    return [json.loads(line) for line in call(*arguments, "--json").stdout.splitlines()]


def preloading(source, folder):
    """The words that run a command with the functions of that C source in place of libc's."""
    file, library = folder / "preloaded.c", folder / "preloaded.so"
    file.write_text(source)
    subprocess.run(["cc", "-shared", "-fPIC", file, "-o", library], check=True)
    return ("env", f"LD_PRELOAD={library}")


def eventually(probe, within_s=120):
    deadline = time.monotonic() + within_s
    while not (found := probe()):
        assert time.monotonic() < deadline
        time.sleep(0.1)
    return found
