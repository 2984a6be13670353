"""A hub's HTTP port: the page in a real browser, the metrics by promtool, and the limits."""

import http.client
import json
import re
import select
import socket
import subprocess
from contextlib import ExitStack, closing, suppress
from pathlib import Path

import pytest
from browser import Browser
from command import eventually

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
MARKUP = """"'></td><img src=x onerror=alert(1)><script>alert(2)</script>&amp;\\{{7*7}}"""


@pytest.fixture
def hub():
    command = [ROOT / "build/test-bin/staged-hubs", MARKUP]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as hub:
        hub.address = hub.stdout.readline().decode().strip()
        yield hub


def ask(hub, path, method="GET", **options):
    with closing(http.client.HTTPConnection(hub.address, timeout=60)) as connection:
        connection.request(method, path, **options)
        answer = connection.getresponse()
        return answer.status, answer.read().decode()


def promtool(*arguments, text=None):
    done = subprocess.run(
        ["promtool", *arguments], input=text, capture_output=True, text=True, check=False
    )
    assert done.returncode == 0, done.stdout + done.stderr


def test_the_page_is_live_keeps_names_as_text_and_says_when_its_hub_is_gone(hub, tmp_path):
    with closing(Browser(tmp_path)) as browser:
        browser.call("Page.navigate", url=f"http://{hub.address}/")
        shown = browser.wait_for("waiting" + MARKUP)
        for name in ("run", "r0", "r2", "slow", "refused", "reason", "peer", "cause", "outlier"):
            assert name + MARKUP in shown
        assert "Advancing" in shown
        assert "unreachable" in shown
        assert "7.25" in shown
        assert "The last good kept version is 32" in shown
        assert "ersion 36 has an evaluated loss of 37.5, where version 32 had 2.125" in shown
        assert f"Evaluated figure{MARKUP}\nnot finite at version 36" in shown
        assert "Evaluated loss\n37.50 at version 36" in shown
        assert browser.value("document.querySelectorAll('img, body script').length") == 0

        hub.stdin.write(b"\n" * 1000)
        browser.wait_for("1,040")
        assert browser.value("document.querySelectorAll('svg path[d^=M]').length") == 9
        browser.call(
            "Emulation.setDeviceMetricsOverride",
            width=360,
            height=700,
            deviceScaleFactor=1,
            mobile=False,
        )
        assert browser.value("document.documentElement.scrollWidth") <= 360

        for method in ("Page.javascriptDialogOpening", "Runtime.exceptionThrown", "Log.entryAdded"):
            assert browser.heard(method) == []
        urls = {sent["request"]["url"] for sent in browser.heard("Network.requestWillBeSent")}
        assert all(url.startswith((f"http://{hub.address}/", "data:")) for url in urls)

        hub.stdin.close()
        browser.wait_for("This hub hasn't answered since")


def test_metrics_pass_promtool_and_hold_all_that_the_alerts_and_docs_name(hub):
    status, text = ask(hub, "/metrics")
    assert status == 200
    promtool("check", "metrics", text=text)
    served = set(re.findall(r"^headwater_\w+", text, re.MULTILINE))
    alerts, docs = (
        set(re.findall(r"headwater_\w+", (ROOT / file).read_text()))
        for file in ("packaging/alerts.yml", "docs/reference.md")
    )
    assert alerts <= served == docs


def test_each_query_of_the_dashboard_finds_something_in_what_a_hub_serves(hub, tmp_path):
    text = ask(hub, "/metrics")[1].replace("\ufffd", "")  # A scrape takes it, and a query doesn't.
    served = re.findall(r"(?m)^(headwater_.+) \S+$", text)
    series = [re.sub(r'run=".+?",region', 'run="r",region', each) for each in served]
    dashboard = (ROOT / "packaging/grafana.json").read_text()
    assert set(re.findall(r"headwater_\w+", dashboard)) <= {each.split("{")[0] for each in series}
    panels = json.loads(dashboard.replace("$run", "r").replace("$__rate_interval", "5m"))["panels"]
    queries = [
        {"expr": f"group({x['expr']})", "eval_time": "5m", "exp_samples": [{"value": 1}]}
        for panel in panels
        for x in panel["targets"]
    ]
    assert len(queries) >= len(panels) > 10
    inputs = [{"series": each, "values": "1+1x5"} for each in series]
    tests = [{"interval": "1m", "input_series": inputs, "promql_expr_test": queries}]
    (tmp_path / "test.yml").write_text(json.dumps({"tests": tests}))
    promtool("test", "rules", tmp_path / "test.yml")


def test_alerts_fire_on_faults_and_only_then():
    promtool("test", "rules", HERE / "alerts_test.yml")
    rules = re.findall(r"alert: (\w+)", (ROOT / "packaging/alerts.yml").read_text())
    assert set(rules) == set(
        re.findall(r'alertname="(\w+)"', (HERE / "alerts_test.yml").read_text())
    )


def test_only_small_reads_by_a_loopback_name_are_served(hub):
    assert ask(hub, "/healthz") == ask(hub, "/readyz") == (200, "ok\n")
    assert ask(hub, "/", "HEAD", headers={"Host": "localhost:1"}) == (200, "")
    assert ask(hub, "/", headers={"Host": "rebound.example"})[0] == 403
    assert ask(hub, "/metrics", "POST")[0] == 405
    assert ask(hub, "/../cluster.toml")[0] == 404
    with suppress(ConnectionError):  # It may close before it has read them all.
        assert ask(hub, "/", headers={"Filler": "x" * 20_000})[0] == 431
    assert ask(hub, "/healthz")[0] == 200


def test_idle_connections_are_bounded_and_dropped(hub):
    host, port = hub.address.split(":")
    threads = Path(f"/proc/{hub.pid}/task")
    before = len(list(threads.iterdir()))
    with ExitStack() as held:
        idle = [held.enter_context(socket.create_connection((host, port), 60)) for _ in range(100)]
        dropped = select.poll()
        for connection in idle:
            dropped.register(connection, select.POLLIN)

        def are_all_dropped():
            assert len(list(threads.iterdir())) <= before + 32
            return len(dropped.poll(0)) == len(idle)

        eventually(are_all_dropped)
        assert all(connection.recv(1) == b"" for connection in idle)
        assert ask(hub, "/healthz")[0] == 200
