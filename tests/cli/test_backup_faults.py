"""No error of the target deletes a backup, passes one over or stops later ones."""

import itertools
import shutil
import subprocess
from errno import EIO, ENOENT
from pathlib import Path

import numpy as np
import pytest
from backups import ShapedRun, back_up, saved_in
from command import BIN, REGIONS, call, eventually, objects, output, preloading, refusal
from headwater import Data
from local_run import step_until
from open_site import OpenSite

# Of the calls on paths that match FAIL_PATH, it fails number FAIL_AT, or each one of FAIL_CALL.
FAILING_CALLS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fnmatch.h>
#include <stdlib.h>
#include <string.h>
int dirfd(void*), dprintf(int, const char*, ...), sprintf(char*, const char*, ...);
long readlink(const char*, char*, size_t);

static int by_path(const char* call, long path) {
  static _Atomic int calls;
  if (fnmatch(getenv("FAIL_PATH"), (char*)path, 0)) return 0;
  if (++calls != atoi(getenv("FAIL_AT")) && strcmp(call, getenv("FAIL_CALL"))) return 0;
  dprintf(2, "injected into %s of %s\n", call, (char*)path);
  errno = atoi(getenv("FAIL_WITH"));
  return 1;
}
static int by_file(const char* call, int file) {
  char link[32], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", file);
  return readlink(link, path, sizeof path - 1) > 0 && by_path(call, (long)path);
}
static int by_listing(const char* call, long folder) { return by_file(call, dirfd((void*)folder)); }

#define WRAP(name, by, argument, failure)                                \
  long name(long a, long b, long c, long d, long e) {                    \
    long (*real)(long, long, long, long, long) = dlsym(RTLD_NEXT, #name); \
    return by(#name, argument) ? failure : real(a, b, c, d, e);          \
  }
WRAP(stat, by_path, a, -1) WRAP(lstat, by_path, a, -1) WRAP(open, by_path, a, -1)
WRAP(openat, by_path, b, -1) WRAP(opendir, by_path, a, 0) WRAP(readdir, by_listing, a, 0)
WRAP(mkdir, by_path, a, -1) WRAP(rmdir, by_path, a, -1) WRAP(unlink, by_path, a, -1)
WRAP(rename, by_path, a, -1) WRAP(linkat, by_path, d, -1) WRAP(flock, by_file, a, -1)
WRAP(pread, by_file, a, -1) WRAP(pwrite, by_file, a, -1) WRAP(fsync, by_file, a, -1)
WRAP(fstat, by_file, a, -1) WRAP(fstatvfs, by_file, a, -1)
"""


@pytest.fixture
def failing(tmp_path):
    preloaded = preloading(FAILING_CALLS, tmp_path)

    def call(path, *words, at=0, each="", error=EIO):
        faults = f"FAIL_PATH={path}", f"FAIL_AT={at}", f"FAIL_CALL={each}", f"FAIL_WITH={error}"
        command = [*preloaded, *faults, BIN / "headwater", *words]
        return subprocess.run(command, capture_output=True, text=True, timeout=120, check=False)

    return call


@pytest.fixture
def run(tmp_path):
    """It has trained, and makes no more versions."""
    with ShapedRun(tmp_path / "run", "beat = 0.1") as started:
        model = {"w": np.zeros(2048, np.float32)}
        site = started.join(OpenSite, model)
        for batch in itertools.islice(site.batches(Data("rows", 1000), 4), 5):
            site.before_update()
            model["w"] += 1
            with site.training(batch):
                site.step(len(batch), decay=0)
        site.leave()
        output("drain", started.folder, "--timeout-s=60")
        yield started


@pytest.fixture
def target(tmp_path):
    return tmp_path / "backups"


def backing_up(run, target, *options):
    return "backup", run.folder, target, "--local", "--timeout-s=60", *options


def files_of(saved):
    return {file.name: file.read_bytes() for file in Path(saved.place).glob("*")}


@pytest.mark.parametrize(
    ("keep", "error"), [((), EIO), (("--keep=2",), ENOENT)], ids=["all", "two"]
)
def test_confirmed_backups_outlast_the_failure_of_any_file_call(run, target, failing, keep, error):
    older, newer = (back_up(run.folder, target, "--local") for _ in range(2))
    whole = files_of(newer)
    pristine = shutil.copytree(target, target.with_name("pristine"))
    failed = set()
    for at in itertools.count(1):
        done = failing(f"{target}*", *backing_up(run, target, *keep), at=at, error=error)
        made = saved_in(done.stdout)
        assert (done.returncode, len(made)) in [(0, 1), (1, 0)], done.stderr
        for saved in [newer, *made] if keep and made else [older, newer, *made]:
            assert files_of(saved) == whole, done.stderr
        if "injected" not in done.stderr:
            break
        failed.add(done.stderr.split()[2])
        shutil.rmtree(target)
        shutil.copytree(pristine, target)
    assert failed >= {"stat", "readdir", "open", "pread", "pwrite", "fsync", "rename"}


def test_no_failed_file_call_makes_a_new_run_take_an_older_backup(run, target, failing, tmp_path):
    _, newer = (back_up(run.folder, target, "--local") for _ in range(2))
    for at in itertools.count(1):
        words = "init", tmp_path / f"new-{at}", "--region=a", "--from-backup", target
        done = failing(f"{target}*", *words, at=at)
        assert done.returncode == 1 or f"from {newer.place}\n" in done.stdout, done.stderr
        if "injected" not in done.stderr:
            break
    assert (at > 10, done.returncode) == (True, 0)


@pytest.mark.parametrize(
    ("each", "file"), [("pread", "/backup.hw"), ("stat", "/backup.hw"), ("readdir", "")]
)
def test_an_unreadable_backup_stays_and_stops_no_later_one(run, target, failing, each, file):
    older, newer = (back_up(run.folder, target, "--local") for _ in range(2))
    words = "init", target.with_name("new"), "--region=a", "--from-backup", target
    assert f"before it, name {older.place}" in failing(newer.place + file, *words, each=each).stderr
    done = failing(newer.place + file, *backing_up(run, target, "--keep=2"), each=each)
    [made] = saved_in(done.stdout)
    assert files_of(older) == files_of(newer) == files_of(made)


def test_a_backup_that_cannot_be_deleted_fails_no_new_one_and_keeps_no_other(run, target, failing):
    _, stuck = (back_up(run.folder, target, "--local") for _ in range(2))
    done = failing(f"{stuck.place}/*", *backing_up(run, target, "--keep=1"), each="unlink")
    assert done.returncode == 0
    assert f"warning: can't remove {stuck.place}" in done.stderr
    assert {*map(str, target.iterdir())} == {stuck.place, saved_in(done.stdout)[0].place}


def test_repeated_backups_save_a_bar_and_a_setting_that_came_with_no_version(run, target, tmp_path):
    hubs = run._hubs
    hubs.start("backup", BIN / "headwater", *backing_up(run, target, "--every=1s"))

    def backup_number(count):
        return eventually(lambda: saved_in(hubs.log("backup"))[count - 1 :], 60)[0]

    first = backup_number(1)
    output("data", "skip", run.folder, "--samples=500-999")
    with ShapedRun(tmp_path / "new", "", "--from-backup", backup_number(2).place) as new:
        new.export()
        [saved], [live] = objects("data", new.folder), objects("data", run.folder)
    assert saved["barred_samples"] == live["barred_samples"] == [[500, 999]]
    output("budget", run.folder, "--region=north", "--mbit-s=1234")
    assert b"budget_mbit_s = 1234" in files_of(backup_number(3))["backup.hw"]
    assert [each.version for each in saved_in(hubs.log("backup"))] == [first.version] * 3


@pytest.fixture
def damaged(tmp_path):
    """North has a damaged entry, and the hubs that could mend it are down."""
    # A drain lists the kept versions, and the hub would then have a sound copy of their chapter.
    settings = 'beat = "fastest"\nround_steps = 1\nhistory = 0'
    with ShapedRun(tmp_path / "run", settings, regions=REGIONS) as run:
        site = run.join(OpenSite, {"w": (weights := np.zeros(2048, np.float32))})
        chapter = run.folder / "data/north/chapters/000000.hw"
        while site.version.number < 1200:  # The hub has the last 1,024 entries in memory.
            step_until(
                lambda last=site.version.number: site.version.number > last,
                lambda: np.add(weights, 1, out=weights),
                lambda: site.step(1),
            )
        site.leave()
        output("drain", run.folder, "--timeout-s=60")
        hubs = run._hubs
        hubs.kill("east", "west")
        with chapter.open("r+b") as file:
            file.seek(chapter.stat().st_size // 10)
            file.write(b"rot")
        yield hubs


def test_backups_go_on_before_and_after_a_damaged_entry_is_mended(damaged, target):
    options = "--region=north", "--allow-old", "--every=1s", "--timeout-s=2"
    damaged.start("backup", BIN / "headwater", "backup", damaged.folder, target, *options)
    damaged.logs("backup", "wrote version")
    members = "members", damaged.folder, "--region=north", "--timeout-s=2"
    eventually(lambda: "is damaged on this hub's disk" in refusal(*members))
    damaged.serve_all("east", "west")
    order = "quarantine", damaged.folder, "--region=east", "--timeout-s=60"
    eventually(lambda: call(*order).returncode == 0)
    eventually(lambda: len(saved_in(damaged.log("backup"))) > 1)
    eventually(lambda: call(*members).returncode == 0)
