"""A file that can't be read is not a file that is absent."""

import shutil

import pytest
from command import output, refusal


@pytest.fixture
def folder(tmp_path):
    output("init", tmp_path, "--region=north")
    output("format", tmp_path, "--region=north")
    return tmp_path


def make_unreadable(file):
    """A link to itself fails for root too, and with another error than a missing file."""
    file.unlink(missing_ok=True)
    file.symlink_to(file.name)


def test_an_unreadable_mark_allows_no_second_format_and_no_start(folder):
    shutil.rmtree(folder / "data")
    make_unreadable(folder / "formatted/north")
    for call in (["format"], ["format", "--again"], ["serve"]):
        assert "formatted/north" in refusal(*call, folder, "--region=north")
    assert not (folder / "data/north/acceptor.hw").exists()


def test_an_unreadable_list_or_credential_is_not_written_over(folder):
    revoked, hub = folder / "credentials/revoked", folder / "credentials/hub-north.pem"
    make_unreadable(hub)
    output("init", folder)
    make_unreadable(revoked)
    assert "credentials/revoked" in refusal("revoke", folder, "--region=north", "--shared")
    assert revoked.is_symlink()
    assert hub.is_symlink()
