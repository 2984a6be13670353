"""Hubs' disks as released versions wrote them. Never rewrite one: every release must open them."""

import json
import subprocess
from pathlib import Path

HERE = Path(__file__).resolve().parent
HEADWATER = HERE.parents[1] / "build" / "bin" / "headwater"


def test_format_1_opens_whole():
    """It has version 0, a checkpoint and 14 entropy-coded steps. Another hub gave the digests."""
    command = [HEADWATER, "verify", HERE / "stored" / "format-1", "--json"]
    found = json.loads(subprocess.run(command, capture_output=True, check=True).stdout)
    assert (found["ledger_size"], found["version"]) == (17, 14)
    assert found["digests"]["13"] == "3d4b33cd8eb7efd5c3027cf173511167"
    assert found["digest"] == "68995ce526f73e073af66182911e4edb"
