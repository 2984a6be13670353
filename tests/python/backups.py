"""What the tests of backups share."""

import re
from pathlib import Path
from typing import NamedTuple

from command import output
from hubs import SharingHubs
from local_run import LocalRun

STORED = Path(__file__).resolve().parents[1] / "cli/stored/backup-4"
BACKUP_5_DIGEST = "756eb5085efd010ae26e17a9e3f4a936"


class Saved(NamedTuple):
    version: int
    digest: str
    place: str

    @property
    def values(self):
        """The weights and the momentum, however many parts hold them."""
        return b"".join(part.read_bytes() for part in sorted(Path(self.place).glob("part-*")))


def saved_in(said):
    found = re.findall(r"wrote version (\d+) \((\w+)\) to (.*): step", said)
    return [Saved(int(version), digest, place) for version, digest, place in found]


def back_up(folder, target, *options):
    [saved] = saved_in(output("backup", folder, target, "--timeout-s=60", *options))
    return saved


def digest_of_export(folder, *options):
    said = output("export", folder, folder / "exported", "--timeout-s=60", *options)
    return re.search(r"\((\w+)\)", said)[1]


class ShapedRun(LocalRun):
    """A run with any stripes and any options of `headwater init`."""

    def __init__(self, folder, hub, *options, regions=("north",), stripes=1):
        self.folder, self._sites = folder, []
        self._hubs = SharingHubs(folder, hub, stripes, options=options, regions=regions)
        self._hubs.edit("[promises]\n", "[promises]\nmax_staleness = 100\n")
        self.addresses = {region: self._hubs.site_addresses(region)[0] for region in regions}
