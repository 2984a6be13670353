"""Credentials on running hubs, and what a hub spends on peers that misbehave."""

import contextlib
import re
import resource
import shutil
import signal
import socket
import ssl
import struct
import subprocess
from pathlib import Path

import pytest
from command import BIN, REGIONS, call, eventually, objects, output, preloading, refusal
from hubs import Hubs

MIB = 1 << 20
FAST_CLOCK = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec* now) {
  const int result = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += 7200;
  return result;
}
"""


@pytest.fixture
def hubs(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as made:
        yield made


def states(hubs):
    return {Path(one["file"]).stem: one["state"] for one in objects("credentials", hubs.folder)}


def test_a_revoked_site_is_cut_off_at_every_hub_for_good(hubs):
    hubs.serve_all()
    hubs.site("kept", "north")
    lost = hubs.site("lost", "north")
    eventually(lambda: hubs.events("lost", "receipt"))
    hubs.stop("west")
    revoked = call("revoke", hubs.folder, "--region", "north", "--site", "lost")
    assert revoked.returncode == 1
    assert "north: in force" in revoked.stdout
    assert "not confirmed by west" in revoked.stderr
    assert lost.wait(120) == 1
    assert 'site "lost" of "north" was revoked' in hubs.log("lost")
    hubs.advance("north")
    assert states(hubs)["lost"] == "revoked"

    hubs.serve("west")
    eventually(lambda: "revocations are in force for 1" in hubs.log("west"))

    for region in REGIONS:
        hubs.stop(region)
    (hubs.root / "north/credentials/revoked").write_text("")
    hubs.serve("north")
    assert hubs.site("lost", "north", hubs.root / "lost.pem").wait(120) == 1
    assert hubs.log("lost").count("was revoked") >= 2


def has_dialled(process):
    with contextlib.suppress(FileNotFoundError):
        return any(
            "socket" in str(fd.readlink()) for fd in Path(f"/proc/{process.pid}/fd").iterdir()
        )


def test_a_revoke_that_learns_from_a_hub_erases_no_line_that_was_added_meanwhile(hubs, tmp_path):
    hubs.serve_all()
    for name in ("first", "second"):
        hubs.issue(name, "north")
    eventually(lambda: call("revoke", hubs.folder).returncode == 0)
    output(
        "revoke", shutil.copytree(hubs.folder, tmp_path / "other"), "--region=north", "--site=first"
    )
    for region in REGIONS:
        hubs.processes[region].send_signal(signal.SIGSTOP)
    slow = hubs.start("slow", BIN / "headwater", "revoke", hubs.folder, "--timeout-s=100")
    eventually(lambda: has_dialled(slow))
    second = ("--region=north", "--site=second", "--timeout-s=0.1")
    assert "are saved, but not confirmed" in refusal("revoke", hubs.folder, *second)
    for region in REGIONS:
        hubs.processes[region].send_signal(signal.SIGCONT)
    assert slow.wait(120) == 0
    assert states(hubs)["first"] == states(hubs)["second"] == "revoked"


def test_revokes_that_run_side_by_side_all_hold(hubs):
    hubs.serve_all()
    names = [f"site{number}" for number in range(8)]
    for name in names:
        hubs.issue(name, "north")
    eventually(lambda: call("revoke", hubs.folder).returncode == 0)
    revoke = (BIN / "headwater", "revoke", hubs.folder, "--region=north", "--timeout-s=100")
    commands = {name: hubs.start(name, *revoke, "--site", name) for name in names}
    for name, command in commands.items():
        assert command.wait(120) == 0, hubs.log(name)
    assert {states(hubs)[name] for name in names} == {"revoked"}


def test_a_hub_and_a_site_change_their_keys_as_they_run(hubs):
    hubs.serve_all()
    site = hubs.site("oslo", "north")
    hubs.advance("north")
    hubs.issue("oslo", "north")
    output("revoke", hubs.folder, "--region", "north", "--site", "oslo", "--older")
    output("issue", hubs.folder, "--region", "north", "--hub")
    shutil.copy(hubs.folder / "credentials/hub-north.pem", hubs.root / "north/credentials")
    eventually(lambda: "took a new credential" in hubs.log("north"))
    output("revoke", hubs.folder, "--region", "north", "--hub", "--older")
    hubs.advance("east", 10)
    assert site.poll() is None
    assert set(states(hubs).values()) == {"valid"}


def test_a_revoked_hub_is_shut_out_until_it_has_a_new_credential(hubs):
    hubs.serve_all()
    hubs.site("oslo", "north")
    hubs.advance("west")
    call("revoke", hubs.folder, "--region", "west", "--hub")
    eventually(lambda: 'the hub of "west" was revoked' in hubs.log("north"))
    hubs.advance("north")
    output("issue", hubs.folder, "--region", "west", "--hub")
    shutil.copy(hubs.folder / "credentials/hub-west.pem", hubs.root / "west/credentials")
    hubs.advance("west")


def test_expiry_is_announced_and_a_renewal_cures_it(hubs):
    hubs.serve_all()
    site = hubs.site("oslo", "north", hubs.issue("oslo", "north", "--days", 20))
    eventually(lambda: 'site "oslo" of "north" expires on' in hubs.log("north"))
    assert states(hubs)["oslo"] == "expires soon"
    hubs.stop("oslo")
    brief = hubs.issue("oslo", "north", "--days", 0.00005)
    site = hubs.site("oslo", "north", brief)
    eventually(lambda: "expired on" in hubs.log("north"))
    receipts = len(hubs.events("oslo", "receipt"))
    hubs.issue("oslo", "north")
    eventually(lambda: len(hubs.events("oslo", "receipt")) > receipts + 10)
    assert site.poll() is None


def test_a_folder_is_used_despite_an_expired_credential_and_an_archivers_hidden_file(hubs):
    hubs.serve_all()
    folder = hubs.root / "reader"
    (folder / "credentials").mkdir(parents=True)
    shutil.copy(hubs.folder / "cluster.toml", folder)
    for name, days in (("early", 0.00001), ("late", 365)):
        output("issue", hubs.folder, "--reader", name, "--days", days)
        shutil.copy(hubs.folder / f"credentials/readers/{name}.pem", folder / "credentials")
    (folder / "credentials/._late.pem").write_bytes(b"\0\5\26\7")
    eventually(lambda: states(hubs)["early"] == "expired")
    assert [one["state"] for one in objects("credentials", folder)] == ["expired", "valid"]
    output("status", folder)


def test_credentials_fails_on_an_unreadable_file_only_in_a_holders_place(hubs):
    folder = hubs.home("north") / "credentials"
    (folder / "ca.pem").write_text("not of this run")
    listed = call("credentials", hubs.home("north"))
    assert (listed.returncode, listed.stdout.split()[0]) == (0, "valid")
    assert "ca.pem" in listed.stderr
    (hubs.folder / "credentials/hub-east.pem").write_text("half a copy")
    listed = call("credentials", hubs.folder)
    assert listed.returncode == 1
    assert "hub-east.pem" in listed.stderr
    assert 'hub of "west"' in listed.stdout


def test_revoke_works_after_the_operators_credential_was_revoked_by_a_fast_clock(hubs, tmp_path):
    fast = preloading(FAST_CLOCK, tmp_path)
    hubs.serve_all()
    second = shutil.copytree(hubs.folder, tmp_path / "second")
    issue = [*fast, BIN / "headwater", "issue", hubs.folder, "--operator"]
    subprocess.run(issue, check=True)
    eventually(lambda: call("revoke", hubs.folder).returncode == 0)
    output("revoke", hubs.folder, "--operator", "--older")
    for folder in (hubs.folder, second):
        output("revoke", folder, "--reader=lost", "--elsewhere")


def test_a_running_site_takes_no_other_sites_credential_for_its_own(hubs):
    hubs.serve_all()
    file = shutil.copy(hubs.issue("oslo", "north"), hubs.root / "held.pem")
    site = hubs.site("oslo", "north", file)
    hubs.advance("north")
    shutil.copy(hubs.issue("bergen", "north"), file)
    hubs.kill("north")
    receipts = len(hubs.events("oslo", "receipt"))
    hubs.serve("north")
    eventually(
        lambda: site.poll() is not None or len(hubs.events("oslo", "receipt")) > receipts + 5
    )
    assert site.poll() is None, hubs.log("oslo")


def test_keys_are_private_and_only_the_authority_makes_or_voids_them(hubs):
    for key in (hubs.folder / "credentials").rglob("*.pem"):
        assert key.stat().st_mode & 0o077 == 0
    (hubs.folder / "credentials/operator.pem").chmod(0o644)
    assert states(hubs)["operator"] == "readable by others"
    for command in ("issue", "revoke"):
        assert "authority" in refusal(command, hubs.root / "north", "--region", "north", "--hub")
        assert "name one holder" in refusal(command, hubs.folder, "--region", "north")
        assert "--site must" in refusal(command, hubs.folder, "--region=north", "--site=../x")


def peak_mib(process):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s+(\d+)", status)[1]) / 1024


def dial(stack, port):
    return stack.enter_context(socket.create_connection(("127.0.0.1", port), timeout=60))


def greet_as(stack, port, credential):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(credential)
    context.load_cert_chain(credential)
    context.set_alpn_protocols(["headwater/7"])
    channel = stack.enter_context(context.wrap_socket(dial(stack, port)))
    with contextlib.suppress(OSError):  # The hub may have refused it already.
        channel.sendall(bytes(2))  # A probe of no bytes.
    return channel


def dial_as(stack, port, credential):
    channel = greet_as(stack, port, credential)
    assert channel.recv(1) == b"\x04"  # A site_address accepts with its own name.
    size = int.from_bytes(channel.recv(2), "little")
    assert channel.recv(size) == f"127.0.0.1:{port}".encode()
    return channel


def offer(connection, data):
    """Sends as much as the hub takes without a pause."""
    connection.settimeout(0.02)
    with contextlib.suppress(OSError):
        connection.sendall(data)


def test_a_capped_hub_outlasts_strangers_and_a_broken_site(hubs):
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    hub = hubs.serve("north", under=("prlimit", f"--data={512 * MIB}", "--nofile=1024:1024"))
    hubs.serve("east")
    hubs.call_roll()
    hubs.site("oslo", "north")
    hubs.advance("north")
    idle_mib = peak_mib(hub)

    # The start of the longest ClientHello that OpenSSL allows.
    long_hello = b"\x16\x03\x01\x20\x00" + b"\x01\x02\x00\x00" + bytes(0x2000 - 4)
    site_port = hubs.site_port("north")
    with contextlib.ExitStack() as stack:
        for port in (site_port, site_port - 1):
            for data in (b"", b"GET / HTTP/1.0\r\n\r\n", long_hello):
                for _ in range(600):
                    offer(dial(stack, port), data)
        hubs.site("bergen", "north")
        eventually(lambda: hubs.events("bergen", "receipt"))
        hubs.advance("north")
    strangers_mib = peak_mib(hub)

    # Unchecked, these headers alone would take 1,600 MiB.
    broken = hubs.issue("broken", "north")
    with contextlib.ExitStack() as stack:
        for _ in range(100):
            frame = struct.pack("<II", 16 * MIB, 0) + bytes(16 * MIB - 1)
            offer(dial_as(stack, site_port, broken), frame)
        hubs.site("tromso", "north")
        eventually(lambda: hubs.events("tromso", "receipt"))
        hubs.advance("north")
    print(f"peak MiB: idle {idle_mib:.0f}, strangers {strangers_mib:.0f}, site {peak_mib(hub):.0f}")
    assert hub.poll() is None
    assert peak_mib(hub) < idle_mib + 200


def test_chunks_that_come_without_credit_take_none_of_a_stripes_memory(tmp_path):
    attach = struct.pack("<II", 2, 0) + b"\x3a\x00"
    chunk = struct.pack("<II", 2, MIB) + b"\x2a\x00" + bytes(MIB)
    with Hubs(tmp_path, stripes=2, regions=["north"]) as hubs:
        hubs.edit("[promises]\n", "[promises]\nsilence_s = 60\n")
        hubs.give("north")
        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("north")
        stripe, broken = hubs.processes["north@1"], hubs.issue("broken", "north")
        port, idle_mib = int(hubs.site_addresses("north")[1].split(":")[1]), peak_mib(stripe)
        with contextlib.ExitStack() as stack:
            for _ in range(200):
                offer(dial_as(stack, port, broken), attach + chunk)
            hubs.advance("north")
            assert peak_mib(stripe) < idle_mib + 100
