"""A run as earlier releases began it: its certificates have no id of a start."""

import shutil
import subprocess

from command import output


class EarlierStart:
    """Takes the place of the start that `hubs` has. Its run must be named "old"."""

    def __init__(self, hubs):
        self.hubs, credentials = hubs, hubs.folder / "credentials"
        shutil.rmtree(credentials)
        self.authority = credentials / "authority.pem"
        self.issuer = self._certify(self.authority, "OU=authority")
        for region in hubs.regions:
            self.issue(credentials / f"hub-{region}.pem", f"OU=hub/L={region}")
        output("init", hubs.folder)
        hubs.give(*hubs.regions)
        self.format()

    def issue(self, file, subject):
        options = "-CA", self.authority, "-addext=basicConstraints=critical,CA:FALSE"
        self._certify(file, subject, *options)
        file.write_text(file.read_text() + self.issuer)
        return file

    def format(self):
        for region in self.hubs.regions:
            shutil.rmtree(self.hubs.home(region) / "data")
        (self.hubs.folder / "permit-to-begin").write_text("unnamed")
        self.hubs.first_disks()

    def _certify(self, file, subject, *options):
        key, certificate = self.hubs.root / "key", self.hubs.root / "cert"
        new = ("-newkey=ed25519", "-nodes", "-keyout", key, "-out", certificate)
        words = ["openssl", "req", "-x509", *new, f"-subj=/O=old/{subject}", *options]
        subprocess.run(words, check=True, capture_output=True)
        file.parent.mkdir(parents=True, exist_ok=True)
        file.write_text(key.read_text() + certificate.read_text())
        return certificate.read_text()


def note_formats(hubs, region, count):
    """As those releases' `format` did, in the folder of the region's first machine."""
    (notes := hubs.home(region) / "formatted").mkdir(exist_ok=True)
    (notes / region).write_text(f"data/{region}\n" * count)
