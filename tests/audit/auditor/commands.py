"""Gives an operator's commands, and records what they said."""

import json
import subprocess
import time

import plan as plans
from log import Log

KINDS = ["drain", "resume", "restore", "revoke", "budget", "add", "remove"]


def kept_version(options, folder):
    """The newest but one, so that a restore undoes some work."""
    command = [options.bin / "headwater", "history", folder, "--json"]
    kept = json.loads(subprocess.check_output(command))["kept"]
    return str(sorted(one["version"] for one in kept if one["stored"])[-2:][0])


def give(options):
    """The last three edit one folder's cluster file, so each machine needs its own."""
    plan, folder = plans.load(options.run), options.folder or options.run
    name, began = f"r{options.region}", time.monotonic()
    if options.what == "restore":
        options.value = kept_version(options, folder)
    if options.what == "add":
        with (folder / "cluster.toml").open("a") as file:
            file.write(plans.region_table(plan["regions"][options.region]))
        code, said = 0, ""
    else:
        verb, *arguments = {
            "drain": ["drain", "--wait-s", "40"],
            "resume": ["resume"],
            "restore": ["restore", options.value, "--wait-s", "40"],
            "revoke": ["revoke", "--region", name, "--site", options.value],
            "budget": ["budget", "--region", name, "--mbit-s", options.value],
            "remove": ["remove-region", "--region", name],
        }[options.what]
        command = [options.bin / "headwater", verb, folder, *arguments]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        code, said = result.returncode, result.stdout + result.stderr
    log = Log(options.records, "command", options.region)
    log.write(
        options.what, took=time.monotonic() - began, value=options.value, code=code, said=said
    )
