"""A file that can't be read is not a file that is absent."""

import pytest
from command import output, refusal


@pytest.fixture
def folder(tmp_path):
    output("init", tmp_path, "--region=north")
    return tmp_path


def make_unreadable(file):
    """A link to itself fails for root too, and with another error than a missing file."""
    file.unlink(missing_ok=True)
    file.symlink_to(file.name)


def test_an_unreadable_permit_begins_nothing(folder):
    make_unreadable(folder / "permit-to-begin")
    assert "permit-to-begin" in refusal("begin", folder, "--offline")
    assert not (folder / "data").exists()


def test_an_unreadable_list_or_credential_is_not_written_over(folder):
    revoked, hub = folder / "credentials/revoked", folder / "credentials/hub-north.pem"
    make_unreadable(hub)
    output("init", folder)
    make_unreadable(revoked)
    assert "credentials/revoked" in refusal("revoke", folder, "--reader=lost", "--elsewhere")
    assert revoked.is_symlink()
    assert hub.is_symlink()
