"""The auditor's processes, all on this machine. A machine is a (region, number)."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
PROGRAMS = HERE.parents[1] / "build" / "bin"
PATIENCE_S = 90


class LocalRun:
    def __init__(self, folder, hosts, *arguments, programs=PROGRAMS):
        """`hosts` has each region's, with an `address`, and what to put before a command there."""
        self.folder, self.run, self.records = folder, folder / "run", folder / "records"
        self.auditor = [sys.executable, HERE / "auditor", "--bin", programs]
        self.hosts, self.machines, self.clients = hosts, {}, {}
        regions = [",".join(host["address"] for host in some) for some in hosts]
        subprocess.run(
            [*self.auditor, "prepare", self.run, *regions, *map(str, arguments)], check=True
        )
        self.plan = json.loads((self.run / "plan.json").read_text())
        self.regions = [at for at, one in enumerate(self.plan["regions"]) if not one["late"]]

    def of(self, *regions):
        return [(at, number) for at in regions for number in range(len(self.hosts[at]) - 1)]

    def start(self, verb, host, *arguments, region=None):
        region = host[0] if region is None else region
        command = [*self.auditor, verb, self.run, *arguments, "--region", region]
        words = [*self.hosts[host[0]][host[1]]["enter"], *command, "--records", self.records]
        environment = os.environ | {
            "PYTHONPATH": str(HERE.parents[1] / "python"),
            "OPENBLAS_NUM_THREADS": "1",
        }
        return subprocess.Popen(list(map(str, words)), process_group=0, env=environment)

    def start_region(self, region, *client_arguments):
        self.start_machines(self.of(region), "--disk", "first")
        self.clients[region] = self.start("clients", (region, -1), *client_arguments)

    def home(self, machine):
        return self.folder / "machine{}-{}".format(*machine)

    def start_machines(self, machines, *arguments):
        for machine in machines:
            home = self.home(machine)
            own = "--machine", machine[1], "--folder", home, "--data", home / "data"
            self.machines[machine] = self.start("machine", machine, *own, *arguments)

    def signal(self, machines, number):
        for machine in machines:
            os.killpg(self.machines[machine].pid, number)

    def kill(self, machines):
        self.signal(machines, signal.SIGKILL)
        for machine in machines:
            self.machines.pop(machine).wait()
            # The disk's lock is free once the killed hub has gone.
            subprocess.run(["flock", self.home(machine) / "data", "true"], check=True)

    def restart(self, machines, *arguments):
        self.kill(machines)
        self.start_machines(machines, *arguments)

    def stop_gently(self, machines):
        for machine in machines:
            self.machines[machine].terminate()
        for machine in machines:
            self.machines.pop(machine).wait(PATIENCE_S)

    def reboot_all(self, label):
        """Each disk is saved meanwhile, and a copy is kept to roll it back to."""
        machines = list(self.machines)
        self.kill(machines)
        saves = [
            self.start("save", one, "--data", self.home(one) / "data", "--label", label)
            for one in machines
        ]
        assert not any([save.wait() for save in saves])
        self.start_machines(machines, "--reboot", "--disk", "keep-copy")

    def command(self, region, *words):
        assert not self.start("command", (0, -1), *words, region=region).wait()

    def edit(self, machines, region, *words):
        """Changes the cluster file of each machine in turn, and then the operator's."""
        for machine in machines:
            self.command(region, *words, "--folder", self.home(machine))
        self.command(region, *words)

    def last(self, pattern, event):
        """The newest such line of the files that match, or an empty one."""
        for path in sorted(self.records.glob(pattern), reverse=True):
            lines = path.read_text().split("\n")[:-1]
            yield (
                json.loads(lines[0]) if lines else {},
                next((json.loads(line) for line in reversed(lines) if f'"{event}"' in line), {}),
            )

    def beat(self, machine):
        """What the machine's newest process last said."""
        lives = self.last(f"machine-r{machine[0]}-*.jsonl", "beat")
        return next((beat for head, beat in lives if head.get("machine") == machine[1]), {})

    def holder(self, region, stripe):
        """The machine that holds a stripe, or with -1 a spare."""
        return next(one for one in self.of(region) if self.beat(one).get("stripe") == stripe)

    def version(self, region):
        return next(self.last(f"reader-r{region}-*", "values"), ({}, {}))[1].get("version", 0)

    def await_versions(self, more):
        """Until every hub shows so many more than any does now, and so has recovered."""
        wanted = max(map(self.version, self.regions)) + more
        self.wait_until(lambda: min(map(self.version, self.regions)) >= wanted, f"version {wanted}")

    def await_calm(self):
        def settled(region):
            beats = [self.beat(machine) for machine in self.of(region)]
            held = sorted(beat["stripe"] for beat in beats if beat.get("ready"))
            spares = len(beats) - self.plan["stripes"]
            return held == [-1] * spares + list(range(self.plan["stripes"]))

        self.await_versions(3)
        self.wait_until(lambda: all(map(settled, self.regions)), "every machine to be ready")

    def await_long_calm(self, region):
        """Until the record has a calm that is longer than any wait that the checker allows."""
        command = [*self.auditor, "calm", self.run, f"--region={region}", "--records", self.records]
        deadline = time.monotonic() + PATIENCE_S
        while seconds := int(subprocess.check_output(command)):
            if time.monotonic() > deadline:
                raise TimeoutError(f"waited {PATIENCE_S} s for a long calm")
            time.sleep(seconds)

    def wait_until(self, done, what):
        deadline = time.monotonic() + PATIENCE_S
        while not done():
            if time.monotonic() > deadline:
                raise TimeoutError(f"waited {PATIENCE_S} s for {what}")
            time.sleep(0.5)

    def finish(self):
        for client in self.clients.values():
            client.terminate()
        assert not any([client.wait() for client in self.clients.values()])

    def check(self, records, *arguments):
        command = [*self.auditor, "check", self.run, records, *arguments]
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def stop(self):
        for process in [*self.machines.values(), *self.clients.values()]:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
