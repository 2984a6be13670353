"""Real hubs on loopback, for the tests and benchmarks of the Python package."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from headwater_lab.running.ports import reserve_ports

ROOT = Path(__file__).resolve().parents[2]
HEADWATER = ROOT / "build/bin/headwater"
REGIONS = ("north", "south")
PATIENCE_S = 120


def headwater_command(*words):
    done = subprocess.run([HEADWATER, *words], capture_output=True, text=True, timeout=PATIENCE_S)
    assert done.returncode == 0, done.stderr
    return done.stdout


class LocalRun:
    """By default a version is the plain mean of its deltas, so tests can predict the weights."""

    PLAIN = "outer_rate = 1.0\nouter_momentum = 0.0\nown_share = 1.0\nwan_bits = 8\nbeat = 0.1"

    def __init__(self, folder, hub=PLAIN, start_from=None, regions=REGIONS, silence_s=5):
        self.folder = folder
        self._sites = []
        self._process = None
        addresses = (f"127.0.0.1:{port}" for port in reserve_ports(2 * len(regions)))
        self.addresses = {region: next(addresses) for region in regions}
        text = f'run = "test"\n[promises]\nsilence_s = {silence_s}\n'
        if "beat = 0.1" in hub and "own_share = 1.0" in hub:
            # At this beat, a busy machine would soon make work old enough for a discount.
            text += "max_staleness = 30\n"
        text += f"[hub]\n{hub}\n"
        for region, address in self.addresses.items():
            text += f'[[region]]\nname = "{region}"\nbudget_mbit_s = 10000\n'
            text += f'hub_address = "{next(addresses)}"\nsite_address = "{address}"\n'
        folder.mkdir(parents=True)
        (folder / "cluster.toml").write_text(text)
        headwater_command("init", folder, *(["--from", start_from] if start_from else []))

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        for site in self._sites:
            site.close()
        self.stop()

    def start(self):
        with open(self.folder / "up.log", "a") as log:
            self._process = subprocess.Popen([HEADWATER, "up", self.folder], stdout=log, stderr=log)

    def stop(self):
        self._process.terminate()
        self._process.wait()

    @contextlib.contextmanager
    def served_apart(self):
        """In place of entering the run: gives each region's hub, which may end by itself."""
        hubs = {}
        try:
            for region in self.addresses:
                headwater_command("format", self.folder, "--region", region)
                hubs[region] = self.serve(region)
            yield hubs
        finally:
            for site in self._sites:
                site.close()
            for hub in hubs.values():
                hub.kill()
                hub.wait()

    def serve(self, region):
        with open(self.folder / f"{region}.log", "a") as log:
            command = [HEADWATER, "serve", self.folder, "--region", region]
            command += ["--runtime", self.folder / f"{region}.run"]
            return subprocess.Popen(command, stdout=log, stderr=log)

    def crash(self):
        """Kills every hub."""
        up = self._process.pid
        for hub in Path(f"/proc/{up}/task/{up}/children").read_text().split():
            with contextlib.suppress(ProcessLookupError):
                os.kill(int(hub), signal.SIGKILL)
        self.stop()

    def options(self, region="north"):
        credentials = self.folder / f"credentials/site-{region}.pem"
        return {"hub": self.addresses[region], "credentials": credentials}

    def join(self, make, *arguments, region="north", **options):
        """Calls `make`, which is `headwater.join` or `headwater.ArraySite`."""
        name = f"site-{len(self._sites)}"
        self._sites.append(make(*arguments, **{"name": name, **self.options(region), **options}))
        return self._sites[-1]

    def python(self, *words, region="north", python=sys.executable, **popen):
        """Starts a script that finds its hub in the environment."""
        options = self.options(region)
        paths = filter(None, [str(ROOT / "python"), os.getenv("PYTHONPATH")])
        environment = os.environ | {
            "HEADWATER_HUB": options["hub"],
            "HEADWATER_CREDENTIALS": str(options["credentials"]),
            "PYTHONPATH": os.pathsep.join(paths),
            "OMP_NUM_THREADS": "1",
        }
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
        return subprocess.Popen([python, *words], env=environment, **pipes | popen)

    def export(self, region="north", *, options=(), to=None):
        file = to or self.folder / "model.safetensors"
        headwater_command("export", self.folder, file, "--region", region, *options)
        return file

    def exported(self, *options):
        """The export of a model that is all fp32, as flat arrays."""
        data = self.export(options=options).read_bytes()
        start = 8 + int.from_bytes(data[:8], "little")
        return {
            name: np.frombuffer(data[start:][slice(*entry["data_offsets"])], np.float32)
            for name, entry in json.loads(data[8:start]).items()
            if name != "__metadata__"
        }

    def exported_header(self):
        data = self.export().read_bytes()
        return json.loads(data[8 : 8 + int.from_bytes(data[:8], "little")])


def output_of(process, timeout_s=2 * PATIENCE_S):
    try:
        output, errors = process.communicate(timeout=timeout_s)
    finally:
        process.terminate()
    assert process.returncode == 0, errors or output
    return output


def step_until(done, *steps):
    """Calls each of `steps` in turn, every few milliseconds, until `done()`."""
    deadline = time.monotonic() + PATIENCE_S
    while not done():
        assert time.monotonic() < deadline, "it never happened"
        for step in steps:
            step()
        time.sleep(0.005)
