"""`bench/run figures` rewrites the output of a page's commands."""

import subprocess
import sys
from pathlib import Path

RUN = Path(__file__).resolve().parents[2] / "bench/run"


def test_output_is_replaced_unless_its_command_fails(tmp_path):
    text = "Before\n```console\n$ echo new\n{}\n```\nBetween\n```console\n$ false\nkept\n```\n"
    page = tmp_path / "page.md"
    page.write_text(text.format("old\nlines"))
    done = subprocess.run([sys.executable, RUN, "figures", "--page", page], capture_output=True)
    assert done.returncode == 1
    assert page.read_text() == text.format("new")
