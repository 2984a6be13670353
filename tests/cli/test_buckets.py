"""Backups in S3-compatible storage, against a real server on loopback."""

import json
import subprocess
import threading
import time
from contextlib import closing, contextmanager, nullcontext
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
from backups import back_up
from command import BIN, call, eventually, output, refusal
from headwater_lab.running.ports import reserve_ports
from hubs import SharingHubs
from known_bug import known_bug
from test_backups import set_budget
from test_host_troubles import Nat

WEED = BIN.parents[1] / ".venv/seaweedfs/bin/weed"
KEY, SECRET = "tester", "the-secret-of-a-test"


def rclone_command(endpoint, *words):
    options = [f"--s3-endpoint={endpoint}", f"--s3-access-key-id={KEY}", "--s3-provider=Other"]
    options += [f"--s3-secret-access-key={SECRET}", "--config=/dev/null", "--low-level-retries=1"]
    return ["rclone", *options, *words]


def rclone(endpoint, *words):
    command = rclone_command(endpoint, *words)
    return subprocess.run(command, input=b"x", capture_output=True, timeout=120, check=False)


@pytest.fixture
def hubs(tmp_path):
    with SharingHubs(tmp_path / "run", "beat = 0.3", stripes=2, regions=["north"]) as made:
        yield made


@pytest.fixture
def endpoint(hubs, tmp_path, monkeypatch):
    """Of a server with the bucket `pail`."""
    if not WEED.exists():
        pytest.skip("SeaweedFS isn't installed, which takes micromamba")
    servers = ("master", "volume", "filer", "s3")
    names = [f"{server}.port{kind}" for server in servers for kind in ("", ".grpc")]
    ports = dict(zip(names, reserve_ports(len(names)), strict=True))
    address = f"http://127.0.0.1:{ports['s3.port']}"
    for name in ("AWS_CA_BUNDLE", "AWS_SESSION_TOKEN", "AWS_REGION"):
        monkeypatch.delenv(name, raising=False)
    monkeypatch.setenv("AWS_ENDPOINT_URL", address)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", KEY)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET)

    store = tmp_path / "store"
    store.mkdir()
    keys = [{"accessKey": KEY, "secretKey": SECRET}]
    users = {"identities": [{"name": KEY, "credentials": keys, "actions": ["Admin"]}]}
    (store / "users.json").write_text(json.dumps(users))
    hubs.start(
        *("store", "env", f"--chdir={store}", WEED, "-logtostderr", "server", "-dir=."),
        *("-ip=127.0.0.1", "-master.telemetry=false", "-volume.minFreeSpace=0"),
        *("-s3", "-s3.config=users.json", "-s3.port.iceberg=0", "-volume.max=100"),
        *("-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"),
        *(f"-{name}={port}" for name, port in ports.items()),
    )
    eventually(lambda: rclone(address, "rcat", ":s3:pail/ready").returncode == 0)
    return address


def test_a_bucket_keeps_backups_and_each_mistake_is_named(hubs, endpoint, tmp_path, monkeypatch):
    target = "s3://pail/a run"
    hubs.serve_all()
    hubs.site("oslo", "north", values=5_000_000)  # A part then takes two chunks.
    hubs.advance("north", 1)
    output("drain", hubs.folder)
    hubs.kill("oslo")
    spellings = "s3://pail//a run/", target
    _, kept = (back_up(hubs.folder, each, "--keep=1", "--local") for each in spellings)

    def files():
        listed = rclone(endpoint, "lsf", "--recursive", "--files-only", ":s3:pail/a run")
        return {f"{target}/{name}" for name in listed.stdout.decode().splitlines()}

    def init(name, place=target):
        return "init", tmp_path / name, "--region=a", "--from-backup", place

    assert files() == {f"{kept.place}/{name}" for name in ("backup.hw", "part-0", "part-1")}
    output(*init("second"))
    fetched = kept._replace(place=tmp_path / "second/first-backup")
    assert fetched.values == back_up(hubs.folder, tmp_path / "folder", "--local").values

    assert "no such bucket" in refusal("backup", hubs.folder, "s3://absent/run")
    assert 'without its ".."' in refusal("backup", hubs.folder, "s3://pail/x/../y")
    assert "has no backup" in refusal(*init("third", "s3://pail/other"))
    for name, value, cause in [
        ("AWS_SECRET_ACCESS_KEY", "wrong", "SignatureDoesNotMatch"),
        ("AWS_ACCESS_KEY_ID", "wrong", "InvalidAccessKeyId"),
        ("AWS_ENDPOINT_URL", f"http://127.0.0.1:{reserve_ports(1)[0]}", "connection refused"),
        ("PATH", str(tmp_path), "needs the program rclone"),
    ]:
        with monkeypatch.context() as changed:
            changed.setenv(name, value)
            assert cause in refusal("backup", hubs.folder, target)
    rclone(endpoint, "deletefile", kept.place.replace("s3://", ":s3:") + "/part-1")
    assert "part-1 is missing" in refusal(*init("third"))
    assert not (tmp_path / "third").exists()


def test_a_backup_to_a_bucket_stays_within_the_budget(hubs, endpoint, monkeypatch):
    hubs.serve_all()
    hubs.site("oslo", "north", values=100_000)
    hubs.advance("north", 1)
    output("drain", hubs.folder)
    hubs.kill("oslo")
    set_budget(hubs, 0.5)
    [port] = reserve_ports(1)
    wan = Nat({port: int(endpoint.rpartition(":")[2])})
    monkeypatch.setenv("AWS_ENDPOINT_URL", f"http://127.0.0.1:{port}")
    words = ("backup", hubs.folder, "s3://pail/run", "--timeout-s=60")
    assert hubs.start("backup", BIN / "headwater", *words).wait(300) == 0, hubs.log("backup")
    wan.ended = True
    most = max(sum(size for t, size in wan.carried if 0 <= t - t0 < 5) for t0, _ in wan.carried)
    assert 8 * most / 5 <= 0.5e6
    # The hub makes room from the first request on, for as long as the values take at its pace.
    room_ends = wan.carried[0][0] + 1.2 * 64 * 100_000 / (0.5e6 / 4)
    with known_bug("an upload lags the hub by a chunk"):
        assert sum(size for t, size in wan.carried if t > room_ends) < 8 * 100_000 / 2


@contextmanager
def dating_uploads(endpoint):
    """The address of the same storage, which lists each upload with a date, as S3 does."""

    class Dating(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            with closing(HTTPConnection(endpoint.removeprefix("http://"))) as storage:
                storage.request(self.command, self.path, body or None, dict(self.headers))
                answer = storage.getresponse()
                date = b"<Initiated>2020-01-01T00:00:00Z</Initiated>"
                said = answer.read()
            if "uploads" in self.path and self.command == "GET":
                said = said.replace(b"<Upload>", b"<Upload>" + date)
            self.send_response_only(answer.status)
            for name, value in answer.getheaders():
                if self.command == "HEAD" or name not in ("Content-Length", "Transfer-Encoding"):
                    self.send_header(name, value)
            if self.command != "HEAD":
                self.send_header("Content-Length", str(len(said)))
            self.end_headers()
            self.wfile.write(said)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = forward

    with ThreadingHTTPServer(("127.0.0.1", reserve_ports(1)[0]), Dating) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("dated", [True, False])
def test_a_later_backup_aborts_a_killed_upload_but_no_young_one_or_other_runs(
    hubs, endpoint, monkeypatch, dated
):
    def uploads():
        listed = rclone(endpoint, "backend", "list-multipart-uploads", ":s3:pail").stdout
        return {upload["Key"] for upload in json.loads(listed)["pail"] or ()}

    old = "version-1-20200101T000000.000Z/part-0"
    staying = {
        f"run-2/{old}",
        time.strftime("run/version-1-%Y%m%dT%H%M%S.000Z/part-0", time.gmtime()),
    }
    for key in (f"run/{old}", *staying):
        words = ("rcat", "--size=20000000", "--s3-upload-cutoff=0", f":s3:pail/{key}")
        with subprocess.Popen(rclone_command(endpoint, *words), stdin=subprocess.PIPE) as killed:
            try:
                eventually(lambda key=key: key in uploads())
            finally:
                killed.kill()
    hubs.begin("north")
    with dating_uploads(endpoint) as address:
        monkeypatch.setenv("AWS_ENDPOINT_URL", address if dated else endpoint)
        done = call("backup", hubs.folder, "s3://pail/run", "--local", "--timeout-s=60")
    assert done.returncode == 0, done.stderr
    assert uploads() >= staying
    assert ("a rule that aborts old uploads" in done.stderr) == (uploads() != staying)
    with nullcontext() if dated else known_bug("rclone aborts only uploads that have a date"):
        assert uploads() == staying


@pytest.mark.parametrize("lacking", ["ENDPOINT_URL", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY"])
def test_a_bucket_needs_its_address_and_keys(tmp_path, monkeypatch, lacking):
    monkeypatch.setenv("PATH", str(tmp_path))  # Without rclone, nothing could be dialed.
    for name in ("ENDPOINT_URL", "ACCESS_KEY_ID", "SECRET_ACCESS_KEY"):
        monkeypatch.setenv(f"AWS_{name}", "" if name == lacking else "given")
    said = refusal("init", tmp_path / "run", "--region=a", "--from-backup=s3://pail/run")
    assert f"AWS_{lacking} is not set" in said
