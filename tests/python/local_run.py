"""A run for the tests and benchmarks of the Python package, whose sites are its callers."""

import contextlib
import itertools
import json
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from command import BIN
from command import output as headwater_command
from hubs import SharingHubs

ROOT = BIN.parents[1]
HEADWATER = BIN / "headwater"
REGIONS = ("north", "south")
PATIENCE_S = 120


class LocalRun:
    """`hub` has the settings. Without any, the run has the default rule and quick versions."""

    QUICK = "beat = 0.1"
    # A version is the plain mean of its deltas.
    PLAIN = f"outer_rate = 1.0\nouter_momentum = 0.0\nown_share = 1.0\nwan_bits = 8\n{QUICK}"
    # No codec adds noise to the work either, so a test can predict the weights.
    PREDICTABLE = PLAIN.replace("wan_bits = 8", "wan_bits = 32\nlan_bits = 32")

    _scripts = itertools.count()

    def __init__(
        self, folder, hub=None, start_from=None, regions=REGIONS, silence_s=5, non_voters=()
    ):
        self.folder = folder
        self._sites = []
        settings = self.QUICK if hub is None else hub
        self.is_plain = "outer_rate = 1.0\nouter_momentum = 0.0\n" in settings
        options = ["--run=test", "--budget-mbit-s=10000"]
        options += ["--from", start_from] if start_from else []
        self._hubs = SharingHubs(
            folder, settings, options=options, regions=regions, non_voters=non_voters
        )
        self._hubs.edit("[promises]\n", f"[promises]\nsilence_s = {silence_s}\n")
        if hub is None or (self.QUICK in hub and "own_share = 1.0" in hub):
            # At this beat, a busy machine would soon make work old enough for a discount.
            self._hubs.edit("[promises]\n", "[promises]\nmax_staleness = 30\n")
        self.addresses = {region: self._hubs.site_addresses(region)[0] for region in regions}

    def __enter__(self):
        self.start()
        return self

    def __exit__(self, *_):
        try:
            for site in self._sites:
                site.close()
        finally:
            self.crash()

    def start(self):
        self._hubs.serve_all()

    def serve(self, region):
        return self._hubs.serve(region)

    def stop(self):
        for hub in self._hubs.processes.values():
            hub.terminate()
        for hub in self._hubs.processes.values():
            hub.wait()

    def crash(self):
        """Kills every hub."""
        self._hubs.kill(*self._hubs.processes)

    @contextlib.contextmanager
    def served_apart(self):
        """Enters the run, and gives the process of each region's hub."""
        with self:
            yield self._hubs.processes

    def options(self, region="north", name="site"):
        """Each site needs a name of its own, since that says whose credential it gets."""
        return {"hub": self.addresses[region], "credentials": self._hubs.credential(name, region)}

    def join(self, make, *arguments, region="north", **options):
        """Calls `make`, which is `headwater.join` or `headwater.ArraySite`."""
        name = options.pop("name", f"site-{len(self._sites)}")
        self._sites.append(make(*arguments, **{**self.options(region, name), **options}))
        return self._sites[-1]

    def python(self, *words, region="north", name=None, python=sys.executable, **popen):
        """Starts a script that finds its hub and its credential in the environment."""
        options = self.options(region, name or f"script-{next(self._scripts)}")
        own = (str(ROOT / folder) for folder in ("python", "tests/python", "lab"))
        paths = filter(None, [*own, os.getenv("PYTHONPATH")])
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


def as_site(name, options=None):
    """For a script with several sites: `options`, or else the environment's, with the credential
    of that site of the same region."""
    given = Path(options["credentials"] if options else os.environ["HEADWATER_CREDENTIALS"])
    own = given.with_stem(name)
    if not own.exists():
        headwater_command("issue", given.parents[3], "--region", given.parent.name, "--site", name)
    return {**(options or {}), "credentials": own}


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
