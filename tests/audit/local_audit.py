"""The auditor's processes, all on this machine."""

import os
import signal
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAMS = HERE.parents[1] / "build" / "bin"
AUDITOR = [sys.executable, HERE / "auditor", "--bin", PROGRAMS]
PATIENCE_S = 60


class LocalRun:
    def __init__(self, folder, prefixes):
        """A region's prefix goes before its commands, to put them in its network."""
        self.folder, self.run, self.records = folder, folder / "run", folder / "records"
        self.prefixes, self.regions = prefixes, range(len(prefixes))
        self.hubs, self.clients = {}, []

    def prepare(self, *arguments):
        command = [*AUDITOR, "prepare", self.run, *map(str, arguments)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def start(self, verb, region, *arguments):
        command = [*AUDITOR, verb, self.run, "--region", region, "--records", self.records]
        words = map(str, [*self.prefixes[region], *command, *arguments])
        return subprocess.Popen(list(words), process_group=0)

    def start_all(self, *client_arguments):
        for region in self.regions:
            self.start_hub(region, "--disk", "format")
            self.clients.append(self.start("clients", region, *client_arguments))

    def start_hub(self, region, *arguments):
        folders = "--data", self.disk(region), "--runtime", self.folder / f"runtime{region}"
        self.hubs[region] = self.start("hub", region, *folders, *arguments)

    def disk(self, region):
        return self.folder / f"data{region}"

    def signal_hub(self, region, number):
        os.killpg(self.hubs[region].pid, number)

    def kill_hub(self, region):
        self.signal_hub(region, signal.SIGKILL)
        self.hubs.pop(region).wait()
        # The disk's lock is free once the killed hub has gone.
        subprocess.run(["flock", self.disk(region), "true"], check=True)

    def reboot_all(self, label):
        """Each disk is opened alone meanwhile, and a copy is kept to roll it back to."""
        for region in self.regions:
            self.kill_hub(region)
        for region in self.regions:
            self.start("inspect", region, "--data", self.disk(region), "--label", label).wait()
        for region in self.regions:
            self.start_hub(region, "--reboot", "--disk", "keep-copy")

    def await_versions(self, more):
        """Until every hub has shown so many more, which it does only once it has recovered."""

        def count(region):
            files = self.records.glob(f"reader-r{region}-*")
            return sum(path.read_text().count('"values"') for path in files)

        deadline = time.monotonic() + PATIENCE_S
        for region, wanted in [(region, count(region) + more) for region in self.regions]:
            while count(region) < wanted:
                if time.monotonic() > deadline:
                    raise TimeoutError(f"r{region} showed no new versions for {PATIENCE_S} s")
                time.sleep(0.5)

    def check(self, records, *arguments):
        command = [*AUDITOR, "check", self.run, records, *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def stop(self):
        for process in [*self.hubs.values(), *self.clients]:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
