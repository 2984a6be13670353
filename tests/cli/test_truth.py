"""A command that succeeds has done what it says, and a credential opens only what it should."""

import re
import shutil
import signal

import pytest
from command import call, eventually, output, refusal
from hubs import Hubs
from test_commands import init


@pytest.fixture
def hubs(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as made:
        made.serve_all()
        made.site("bergen", "east")
        made.advance("north")
        yield made


def exported(*words):
    return int(re.match(r"wrote version (\d+)", output("export", *words))[1])


def test_an_export_is_never_older_than_what_was_acknowledged_unless_asked(hubs, tmp_path):
    out = tmp_path / "model"
    hubs.stop("north")
    hubs.advance("east", 10)
    hubs.serve("north")
    for _ in range(3):
        acknowledged = hubs.status("east")["version"]
        assert exported(hubs.folder, out, "--timeout-s=60") >= acknowledged

    # North can't tell dead peers from ones that go on without it.
    hubs.advance("north")
    for region in ("east", "west"):
        hubs.processes[region].kill()
    out.unlink()
    assert "--allow-old" in refusal("export", hubs.folder, out, "--timeout-s=2")
    assert not out.exists()
    assert exported(hubs.folder, out, "--allow-old") >= acknowledged


def test_a_drain_names_a_dead_regions_last_work_and_reaches_a_live_one_through_the_others(hubs):
    hubs.site("oslo", "north")
    eventually(lambda: hubs.events("oslo", "receipt"))
    file = hubs.folder / "cluster.toml"
    text = file.read_text()
    file.write_text(
        text.replace(f'0.1:{hubs.site_port("west")}"', f'0.2:{hubs.site_port("west")}"')
    )
    eventually(lambda: "3 of 3" in output("status", hubs.folder))
    said = output("drain", hubs.folder)
    assert "west: at rest, as another hub hears" in said
    assert "lacks" not in said
    file.write_text(text)
    assert hubs.status("west")["waiting_for"].startswith("it is drained")
    assert "west: resumed" in output("resume", hubs.folder)
    assert "nothing was drained" in refusal("resume", hubs.folder)

    hubs.advance("north")
    hubs.processes["east"].send_signal(signal.SIGSTOP)
    said = output("drain", hubs.folder, "--timeout-s=5")
    (version,) = set(re.findall(r"at rest on version (\d+)", said))
    delta, holder = re.search(
        r"east did after delta (\S+), which is in version (\d+)", said
    ).groups()
    ledger = output("ledger", hubs.folder, "--from=1")
    assert re.findall(r"delta (1/\S+) applied", ledger)[-1] == delta
    assert int(holder) <= int(version) == exported(hubs.folder, hubs.root / "model")


def test_a_crash_does_not_undo_a_drain(hubs):
    output("drain", hubs.folder)
    hubs.processes["east"].kill()
    hubs.processes["east"].wait()
    hubs.serve("east")
    assert eventually(lambda: (east := hubs.status("east")).get("version") and east)["drained"]
    assert "east: resumed" in output("resume", hubs.folder)
    hubs.advance("east")


def test_a_reader_reads_with_its_file_as_it_is_and_changes_nothing(hubs, tmp_path):
    output("issue", hubs.folder, "--reader=eve")
    own = tmp_path / "evaluator"
    (own / "credentials").mkdir(parents=True)
    shutil.copy(hubs.folder / "cluster.toml", own)
    key = shutil.copy(hubs.folder / "credentials/readers/eve.pem", own / "credentials")
    for words in (["status"], ["ledger"], ["export", own / "model"], ["credentials"]):
        output(words[0], own, *words[1:])
    for command in ("drain", "resume"):
        changed = call(command, hubs.folder, "--credentials", key)
        assert changed.returncode == 1
        assert changed.stdout.count("use the operator's") == 3
    assert hubs.site("eve", "north", key).wait(120) == 1
    assert "not a site's" in hubs.log("eve")

    output("revoke", hubs.folder, "--reader=eve")
    assert 'reader "eve" was revoked' in refusal("export", own, own / "model")


def test_a_command_that_would_change_nothing_fails(tmp_path):
    init(tmp_path)
    output("issue", tmp_path, "--region=north", "--site=oslo")
    output("add-region", tmp_path, "--region=south", "--budget-mbit-s=5")
    output("remove-region", tmp_path, "--region=south", "--has-no-vote")
    before = {file: file.read_bytes() for file in tmp_path.rglob("*") if file.is_file()}
    for words, cause in (
        (["revoke", "--region=north", "--site=olso"], "nothing was revoked"),
        (["revoke", "--region=east", "--site=oslo"], "nothing was revoked"),
        (["revoke", "--reader=eve"], "nothing was revoked"),
        (["budget", "--mbit-s=1000"], "nothing changed"),
        (["budget", "--region=south", "--mbit-s=1"], "was removed"),
        (["remove-region", "--region=south"], "was removed"),
        (["issue", "--region=south", "--site=gus"], "was removed"),
        (["drain", "--region=south"], "was removed"),
        (["drain"], "no hub answered"),
    ):
        assert cause in refusal(words[0], tmp_path, *words[1:])
    assert {file: file.read_bytes() for file in before} == before
    assert "region removed" in output("credentials", tmp_path)
    forced = call("revoke", tmp_path, "--region=north", "--site=lost", "--elsewhere")
    assert 'revoked every credential of site "lost"' in forced.stdout
