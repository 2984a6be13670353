"""Hubs and sites as processes of their own, on loopback. Tests start their clusters with this."""

import json
import os
import shutil
import signal
import subprocess
import tomllib
from itertools import product
from pathlib import Path

from command import BIN, REGIONS, eventually, objects, output
from headwater_lab.running.ports import reserve_ports
from safetensors import safe_open

# Most tests' loops make steps of any size that shows what they test. Adam's steps follow from its
# rate, so they are bounded all the same.
os.environ.setdefault("HEADWATER_LARGEST_STEP", "inf")


class Hubs:
    """`folder` is the operator's. It has the authority, and each hub's `home` has only the files
    that it needs. A hub's machines count from 0: its stripes, and then its spares."""

    def __init__(
        self, root, settings="", stripes=1, spares=0, options=(), regions=REGIONS, non_voters=()
    ):
        self.root, self.stripes, self.spares, self.regions = root, stripes, spares, regions
        self.processes = {}
        # With room for a region that is added.
        self.port = reserve_ports(3 * (stripes + spares) * (len(regions) + 1))[0]
        shape = (f"--base-port={self.port}", f"--stripes={stripes}", f"--spares={spares}")
        output("init", self.folder, *shape, *(f"--region={name}" for name in regions), *options)
        self.edit("[hub]\n", f"[hub]\n{settings}\n")
        for region in non_voters:
            self.edit(f'name = "{region}"\n', f'name = "{region}"\nreplica = false\n')
        self.give(*regions)
        self.first_disks()

    @property
    def folder(self):
        return self.root / "operator"

    def home(self, region):
        return self.root / region

    def edit(self, old, new):
        file = self.folder / "cluster.toml"
        assert old in file.read_text()
        file.write_text(file.read_text().replace(old, new))

    def give(self, *regions):
        for region in regions:
            (self.home(region) / "credentials").mkdir(parents=True, exist_ok=True)
            for name in ("cluster.toml", f"credentials/hub-{region}.pem"):
                # A hub that is starting must not find half a file.
                whole = shutil.copy(self.folder / name, self.home(region) / "incoming")
                whole.replace(self.home(region) / name)

    def first_disks(self):
        """Uses the permit, and gives each machine its disk. The run begins once they are up."""
        output("begin", self.folder, "--offline")
        for disk in list((self.folder / "data").iterdir()):
            disks = self.home(disk.name.partition("@")[0]) / "data"
            disks.mkdir(parents=True, exist_ok=True)
            disk.rename(disks / disk.name)

    def start_over(self):
        """With new credentials, and new disks for all but the spares. The machines must be down."""
        output("init", self.folder, "--again")
        self.give(*self.regions)
        kept = self.root / "spares"
        kept.mkdir()
        for disk in [*{disk for at in self.regions for disk in self.home(at).glob("data/*")}]:
            if int(disk.name.partition("@")[2] or 0) < self.stripes:
                shutil.rmtree(disk)
            else:
                disk.rename(kept / disk.name)
        self.first_disks()
        for disk in list(kept.iterdir()):
            disk.rename(self.home(disk.name.partition("@")[0]) / "data" / disk.name)
        kept.rmdir()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.kill(*self.processes)

    def start(self, name, *command):
        # In the tests' own group, a paused one would go on when the shell that started them ends.
        with open(self.root / f"{name}.log", "a") as log:
            self.processes[name] = subprocess.Popen(
                [*map(str, command)], stdout=log, stderr=log, process_group=0
            )
        return self.processes[name]

    def stop(self, name):
        self.processes[name].terminate()
        assert self.processes[name].wait(120) == 0, self.log(name)

    def kill(self, *names):
        for name in names:
            self.processes[name].kill()
        for name in names:
            self.processes[name].wait()

    @staticmethod
    def machine(region, number):
        return f"{region}@{number}" if number else region

    def machines(self, region):
        return [self.machine(region, stripe) for stripe in range(self.stripes)]

    def serve_command(self, region, number):
        spare = number - self.stripes
        which = ("--stripe", number) if spare < 0 else ("--spare", spare)
        return (BIN / "headwater", "serve", self.home(region), "--region", region, *which)

    def serve(self, region, number=0, under=()):
        name = self.machine(region, number)
        runtime = ("--runtime", self.root / f"{name}.run")
        return self.start(name, *under, *self.serve_command(region, number), *runtime)

    def serve_all(self, *regions):
        for region in regions or self.regions:
            for stripe in range(self.stripes):
                self.serve(region, stripe)

    def call_roll(self):
        """A first start needs every hub. The machines that are down run just for that."""
        up = {name for name, process in self.processes.items() if process.poll() is None}
        names = []
        for region, stripe in product(self.regions, range(self.stripes)):
            if (name := self.machine(region, stripe)) not in up:
                names.append(f"roll-{name}")
                runtime = ("--runtime", self.root / f"{name}.run")
                self.start(names[-1], *self.serve_command(region, stripe), *runtime)
        eventually(lambda: all(self.status(region).get("leader") for region in self.regions))
        self.kill(*names)
        for name in names:
            del self.processes[name]

    def site_addresses(self, region):
        regions = tomllib.loads((self.folder / "cluster.toml").read_text())["region"]
        [found] = (each for each in regions if each["name"] == region)
        return [machine["site_address"] for machine in found.get("machine", [found])]

    def site_port(self, region):
        return int(self.site_addresses(region)[0].split(":")[1])

    def issue(self, name, region, *options):
        """Issues a site's credential, and copies it to the site."""
        output("issue", self.folder, "--region", region, "--site", name, *options)
        issued = self.folder / f"credentials/sites/{region}/{name}.pem"
        return Path(shutil.copy(issued, self.root / f"{name}.pem"))

    def credential(self, name, region):
        """The site's file in the operator's folder. It is issued the first time."""
        file = self.folder / f"credentials/sites/{region}/{name}.pem"
        if not file.exists():
            output("issue", self.folder, "--region", region, "--site", name)
        return file

    def site(self, name, region, credential=None, values=20_000):
        return self.start(
            name,
            *(BIN / "headwater-site", "--hub", ",".join(self.site_addresses(region))),
            *("--credentials", credential or self.issue(name, region), "--name", name),
            *("--record", self.root / f"{name}.jsonl"),
            *("--kind", "synthetic", "--values", values, "--step-ms", 20),
        )

    def begin(self, region, watched=None):
        """Starts the hubs and the site oslo in `region`, and waits for versions at `watched`."""
        self.serve_all()
        self.site("oslo", region)
        self.advance(watched or region)

    def log(self, name):
        return (self.root / f"{name}.log").read_text()

    def logs(self, name, text):
        eventually(lambda: text in self.log(name))

    def events(self, name, kind):
        file = self.root / f"{name}.jsonl"
        lines = file.read_text().split("\n")[:-1] if file.exists() else []
        return [event for event in map(json.loads, lines) if event["event"] == kind]

    def status(self, region):
        return next(iter(objects("status", self.folder, "--region", region)), {})

    def advance(self, region, versions=3):
        """Waits until that hub has applied more versions."""
        first = eventually(lambda: self.status(region).get("version"))
        eventually(lambda: (self.status(region).get("version") or 0) >= first + versions)


class SharingHubs(Hubs):
    """The operator and all hubs have one folder, so every hub sees an edit at once."""

    @property
    def folder(self):
        return self.root

    def home(self, _):
        return self.folder

    def give(self, *_):
        pass


class SufferingHub(SharingHubs):
    """North suffers, and is the only region with a site. So a new version shows that its whole hub
    works. A number stands for that machine of north."""

    def __init__(self, root, stripes, spares, *options, regions=REGIONS, votes=True):
        settings, non_voters = "takeover_s = 2\nbeat = 0.3", () if votes else ["north"]
        super().__init__(root, settings, stripes, spares, options, regions, non_voters)
        self.votes = votes

    def train(self, *, spares=True):
        self.serve_all()
        self.site("oslo", "north")
        self.advances()
        for spare in range(self.stripes, self.stripes + self.spares) if spares else []:
            self.serve("north", spare)
            self.logs(spare, "it is a spare")

    def start(self, name, *command):
        """Each process has a log of its own."""
        (self.root / f"{name}.log").unlink(missing_ok=True)
        return super().start(name, *command)

    def process(self, number):
        return self.processes[self.machine("north", number)]

    def signal(self, number, which):
        self.process(number).send_signal(which)
        if which == signal.SIGKILL:
            self.process(number).wait()

    def disk(self, number, region="north"):
        return self.folder / "data" / self.machine(region, number)

    def log(self, number):
        return super().log(self.machine("north", number))

    def status(self, region="north"):
        return objects("status", self.folder, "--region", region, "--timeout-s", 2)[0]

    def waits_for(self, text):
        eventually(lambda: text in self.status().get("waiting_for", ""))

    def advances(self):
        """Until north votes, and serves a version with work that it has only now taken in."""
        chosen = eventually(lambda: self.status(self.regions[-1]).get("version"))
        eventually(
            lambda: (
                (hub := self.status()).get("voting") == self.votes
                and (hub["version"] or 0) > chosen + 3
            )
        )

    def check_disks(self):
        """North's disks alone must rebuild a model that another hub has served."""
        exported = self.folder / "exported"
        output("export", self.folder, exported, "--region", self.regions[-1])
        self.kill("oslo")  # Further versions would in time prune that one's step.
        with safe_open(exported, "np") as model:
            served = model.metadata()
        eventually(lambda: (self.status().get("version") or 0) >= int(served["headwater.version"]))
        self.kill(*self.processes)
        [found] = objects("verify", *map(self.disk, range(self.stripes + self.spares)))
        assert found["ok"], found["problems"]
        assert found["digests"][served["headwater.version"]] == served["headwater.digest"]
        return found
