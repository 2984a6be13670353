"""The commands of docs/tutorial.md, taken from the page and run in one shell."""

import os
import re
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest
from command import BIN
from headwater_lab.running.ports import reserve_ports
from local_run import ROOT

# A person sees the evaluator's last line before stopping the run. The script has to wait for it.
AWAIT_EVALUATOR = r"""
exported=$(sed -En 's/.*wrote version ([0-9]+) .*/\1/p' output)
test -n "$exported"
until grep -q "version $exported, step" output; do kill -0 $evaluator; sleep 0.1; done
"""


def script():
    page = (ROOT / "docs/tutorial.md").read_text()
    _install, *steps, stop = re.findall(r"```sh\n(.*?)```", page, re.DOTALL)
    ports = reserve_ports(6)
    commands = "".join([*steps, AWAIT_EVALUATOR, stop])
    return re.sub(r"\b740(\d)\b", lambda port: str(ports[int(port[1])]), commands)


def run_in(folder):
    path = os.pathsep.join([str(BIN), str(Path(sys.executable).parent), os.environ["PATH"]])
    packages = os.pathsep.join(filter(None, [str(ROOT / "python"), os.getenv("PYTHONPATH")]))
    added = {"PATH": path, "PYTHONPATH": packages, "HF_HUB_OFFLINE": "1", "OMP_NUM_THREADS": "1"}
    with (folder / "output").open("a") as output:
        shell = subprocess.Popen(
            ["bash", "-euc", script()],
            cwd=folder,
            env=os.environ | added,
            stdout=output,
            stderr=output,
            start_new_session=True,
        )
    try:
        with suppress(subprocess.TimeoutExpired):
            shell.wait(timeout=400)
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGKILL)
    printed = (folder / "output").read_text()
    assert shell.wait(timeout=60) == 0, printed
    return printed


def test_the_tutorial_ends_with_an_evaluated_export(tmp_path):
    shutil.copytree(ROOT / "examples/llama", tmp_path, dirs_exist_ok=True)
    printed = run_in(tmp_path)
    assert printed.count("The pass is done") == 2
    assert "6000 samples, passes done: 1 of 1" in printed
    loss = float(re.search(r"The export has a loss of ([\d.]+)", printed)[1])
    assert loss < 3.5  # It starts at 5.5.
    version = re.search(r"wrote version (\d+)", printed)[1]
    evaluated = re.search(rf"version {version}, step \d+: loss ([\d.]+)", printed)[1]
    # The evaluator also predicts the first token of each row, so the two differ a little.
    assert float(evaluated) == pytest.approx(loss, abs=0.05)
