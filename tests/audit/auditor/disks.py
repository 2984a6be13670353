"""Spoils disks, saves them while everything is stopped, and opens the saved ones."""

import json
import os
import random
import shutil
import subprocess
import tarfile
import tempfile
from collections import defaultdict
from pathlib import Path

from log import Log
from record import Life

CHANGES = ["same", "first", "keep-copy", "old", "empty", "flip"]


def change(data, how):
    copy = data.with_name(data.name + ".copy")
    if how == "keep-copy":
        shutil.rmtree(copy, ignore_errors=True)
        shutil.copytree(data, copy, copy_function=copy_durably)
    if how in ("empty", "old"):
        shutil.rmtree(data, ignore_errors=True)
    if how == "old" and copy.exists():
        shutil.copytree(copy, data, copy_function=copy_durably)
    if how == "flip":
        for path in data.rglob("*"):
            if path.is_file() and (content := bytearray(path.read_bytes())):
                content[random.Random(path.name).randrange(len(content))] ^= 4
                path.write_bytes(content)


def copy_durably(source, target):
    """Or a power loss would turn the old disk into a damaged one, which is easier to notice."""
    with open(shutil.copy(source, target), "rb") as file:
        os.fsync(file)


def save(options):
    log = Log(options.records, "saved", options.region, label=options.label)
    with tarfile.open(log.path.with_suffix(".tgz"), "w:gz", compresslevel=3) as archive:
        archive.add(options.data, "data")


def open_saved(programs, folders):
    """Records what each hub's disks of each stop rebuild, with no other hub's help."""
    hubs = defaultdict(dict)
    for path in (path for folder in folders for path in folder.rglob("saved-*.tgz")):
        life = Life(path.with_suffix(".jsonl"))
        hubs[life.label, life.region][path] = life.t
    for (label, region), saved in hubs.items():
        result = folders[0] / f"disk-r{region}-{label}.jsonl"
        if not result.exists():
            head = {"event": "head", "kind": "disk", "region": region, "label": label, "offset": 0}
            stopped = min(saved.values())
            lines = [head, {"event": "disk", "stopped": stopped, **verify(programs, saved)}]
            result.write_text("".join(json.dumps({"t": stopped, **one}) + "\n" for one in lines))


def verify(programs, archives):
    with tempfile.TemporaryDirectory() as scratch:
        for path in archives:
            shutil.unpack_archive(path, Path(scratch, path.stem), "gztar")
        command = [programs / "headwater", "verify", *Path(scratch).glob("*/data"), "--json"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    return {"version": None, "digests": {}, **json.loads(result.stdout or "{}")}
