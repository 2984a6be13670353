"""Readers of a LocalRun."""

import headwater
from command import output


def credential_of(run, name="judge"):
    file = run.folder / f"credentials/readers/{name}.pem"
    if not file.exists():
        output("issue", run.folder, "--reader", name)
    return file


def reader_of(run, region="north"):
    return headwater.Reader(run.addresses[region], credential_of(run), timeout_s=120)
