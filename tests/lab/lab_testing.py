"""What the lab's tests share."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

SCENARIOS = Path(__file__).resolve().parents[2] / "scenarios"
SMOKE = SCENARIOS / "smoke.toml"
LAB = [sys.executable, "-m", "headwater_lab"]


def lab(*arguments):
    command = [*LAB, *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, timeout=280, check=False)


def passing_report(out, *arguments):
    result = lab(*arguments, "--out", out)
    if "needs the WAN emulator" in result.stderr:
        pytest.skip(result.stderr)
    assert result.returncode == 0, result.stdout + result.stderr
    return json.loads((out / "report.json").read_text())
