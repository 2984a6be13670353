"""The commands that look at a run wait for it, and pass off nothing old or partial as current."""

import re
import shutil
import socket
import urllib.request

import headwater
import numpy as np
import pytest
from backups import STORED
from command import BIN, REGIONS, call, eventually, objects, output, refusal
from hubs import Hubs
from open_site import OpenSite


def notes(hubs, region):
    """On that region, as north gives them."""
    found = hubs.status("north").get("cluster", {}).get("notes", [])
    return " ".join(note["text"] for note in found if note["region"] == region)


def test_commands_wait_for_hubs_that_are_starting(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", regions=["north"]) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("north")
        hubs.kill("north", "oslo")
        commands = (["status"], ["ledger"], ["members"], ["history"], ["export", tmp_path / "out"])
        for name, *rest in commands:
            # It is turned away more often than one look tries.
            with socket.create_server(("127.0.0.1", hubs.site_port("north"))) as port:
                port.settimeout(20)
                asking = hubs.start(
                    name, BIN / "headwater", name, hubs.folder, *rest, "--timeout-s=100"
                )
                for _ in range(3):
                    port.accept()[0].close()
            hubs.serve("north")
            assert asking.wait(120) == 0, hubs.log(name)
            hubs.kill("north")
        assert "no hub answered" in refusal("status", hubs.folder, "--timeout-s=0.5")


def test_a_hub_that_is_cut_off_does_not_pass_for_current(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("west")
        eventually(lambda: not call("members", hubs.folder, "--region=west").stderr)
        eventually(lambda: "no version 99999" in refusal("ledger", hubs.folder, "--version=99999"))
        hubs.kill("north", "east")
        hubs.start("follow", BIN / "headwater", "ledger", hubs.folder, "--follow", "--json")
        hubs.logs("follow", '"index"')
        # The others come back on other ports, of which west knows nothing.
        for at, region in enumerate(REGIONS):
            hubs.edit(f':{hubs.site_port(region) - 1}"', f':{hubs.port + 8 + at}"')
        hubs.give("north", "east")
        hubs.serve_all("north", "east")
        hubs.advance("north", 5)

        newest = hubs.status("north")["version"]
        hubs.logs("follow", f'"version":{newest},')
        west = (hubs.folder, "--region=west")
        assert "may be behind" in refusal("ledger", *west, "--version", newest)
        for command in ("members", "ledger"):
            done = call(command, *west)
            assert done.returncode == 0
            assert "may be behind" in done.stderr


def test_status_names_each_machine_whose_file_is_behind(tmp_path):
    with Hubs(tmp_path, stripes=2, regions=["north", "east"]) as hubs:
        head, worker = hubs.home("east"), shutil.copytree(hubs.home("east"), tmp_path / "worker")
        hubs.serve_all("north")
        hubs.serve("east")
        hubs.start(
            *("east@1", BIN / "headwater", "serve", worker, "--region=east", "--stripe=1"),
            *("--runtime", tmp_path / "worker.run"),
        )

        def change(*command, says):
            output(command[0], hubs.folder, *command[1:])
            hubs.give("north", "east")
            eventually(lambda: f"file of machine 1 {says}" in notes(hubs, "east"))
            shutil.copy(head / "cluster.toml", worker)
            eventually(
                lambda: hubs.status("east").get("recovered") and "file" not in notes(hubs, "east")
            )

        change("budget", "--region=east", "--mbit-s=900", says="gives east 1000 Mbit/s")
        change("add-region", "--region=south", "--budget-mbit-s=9", says="doesn't list south")
        (worker / "cluster.toml").write_text("run =")
        eventually(lambda: "at machine 1, its cluster file is not all" in notes(hubs, "east"))
        shutil.copy(head / "cluster.toml", worker)

        output("remove-region", hubs.folder, "--region=south")
        hubs.give("north")
        eventually(
            lambda: "removes south" in notes(hubs, "east") and "removes" not in notes(hubs, "north")
        )


def test_status_names_a_credential_that_has_expired(tmp_path):
    with Hubs(tmp_path) as hubs:
        hubs.call_roll()
        output("issue", hubs.folder, "--region=west", "--hub", "--days=0.00001")
        hubs.give("west")
        hubs.serve_all()
        eventually(lambda: hubs.status("north").get("leader"))

        def on_west():
            found = objects("status", hubs.folder)[-1]
            return found.get("error", "")

        eventually(lambda: "doesn't hear it" in (error := on_west()) and "expired on" in error)


def test_a_tensors_name_writes_no_line_of_its_own_into_the_log(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", regions=["north"]) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("north")
        arrays = {"w\nforged\x1b[2J\u202e": np.ones(1000, np.float32)}
        with pytest.raises(headwater.HeadwaterError):
            OpenSite(
                arrays,
                hubs.site_addresses("north")[0],
                credentials=str(hubs.issue("b", "north")),
                name="b",
            )
        hubs.logs("north", "forged")
        assert r"w\nforged\x1b[2J\u202e" in hubs.log("north")


def test_a_restart_does_not_make_the_newest_version_young(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", regions=["north"]) as hubs:

        def age_s():
            address = eventually(lambda: hubs.status("north").get("metrics_address"))
            with urllib.request.urlopen(f"http://{address}/metrics") as answer:
                found = re.search(
                    r"^headwater_version_age_seconds\S* (\S+)", answer.read().decode(), re.MULTILINE
                )
            return float(found[1]) if found else 0

        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("north")
        output("drain", hubs.folder)
        hubs.kill("oslo")
        eventually(lambda: age_s() > 4)
        hubs.kill("north")
        hubs.serve("north")
        assert eventually(age_s) > 4


def test_status_names_the_backup_that_no_hub_has(tmp_path):
    with Hubs(tmp_path, options=("--from-backup", STORED), regions=["north"]) as hubs:
        hubs.serve_all()
        eventually(lambda: "first-backup" in hubs.status("north").get("waiting_for", ""))
        eventually(lambda: hubs.status("north").get("leader"))
        assert "first-backup" in output("status", hubs.folder)
