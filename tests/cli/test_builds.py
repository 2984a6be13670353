"""A build names its commit, protocols and format."""

import re
import shutil
import subprocess
from pathlib import Path

from command import eventually, output
from hubs import Hubs

ROOT = Path(__file__).resolve().parents[2]


def test_status_names_the_build_that_the_command_does(tmp_path):
    own = output("--version").strip()
    with Hubs(tmp_path, regions=["north"]) as hubs:
        hubs.serve_all()
        build = eventually(lambda: hubs.status("north").get("build"))
        assert f"Build {own}.\n" in output("status", hubs.folder, "--timeout-s", 100)
    assert own == (
        "{release} (commit {commit}, site protocol {site_protocol}, "
        "hub protocol {hub_protocol}, format {format})"
    ).format(**build)


def test_the_commit_is_found_in_a_checkout_and_in_an_archive(tmp_path):
    tree, source = tmp_path / "tree", tmp_path / "commit.cc"

    def run(*words):
        return subprocess.check_output(words, cwd=tree, text=True, timeout=120)

    def commit_of(folder):
        run("cmake", f"-DOUT={source}", "-P", folder / "cmake/Commit.cmake")
        return re.search(r'"(.*)"', source.read_text())[1]

    (tree / "cmake").mkdir(parents=True)
    for name in (".gitattributes", "cmake/Commit.cmake"):
        shutil.copy(ROOT / name, tree / name)
    # These tests may have come from an archive themselves.
    script = tree / "cmake/Commit.cmake"
    script.write_text(re.sub("[0-9a-f]{40}", "$Format:%H$", script.read_text()))
    assert commit_of(tree) == "unknown"

    run("git", "init", "--quiet")
    run("git", "add", ".")
    run("git", "-c", "user.name=a", "-c", "user.email=a@example.org", "commit", "-m", "First")
    commit = run("git", "rev-parse", "HEAD")[:12]
    assert commit_of(tree) == commit
    written = source.stat().st_mtime_ns
    assert (commit_of(tree), source.stat().st_mtime_ns) == (commit, written)

    run("git", "archive", "--output", tmp_path / "tree.zip", "HEAD")
    shutil.unpack_archive(tmp_path / "tree.zip", tmp_path / "unpacked")
    assert commit_of(tmp_path / "unpacked") == commit

    (tree / ".gitattributes").write_text("")
    assert commit_of(tree) == f"{commit}-modified"
