"""The known issues of the Helm chart. A test moves to test_chart.py with its fix."""

import subprocess

import pytest
import yaml
from command import call, output
from known_bug import known_bug
from pods import HELM, ROOT, Pods, render

pytestmark = pytest.mark.skipif(not HELM, reason="needs helm: see .ci/install-helm")


def rendered(folder):
    return render(f"--set-file=cluster={folder}/cluster.toml", "--set=leastVoters=1")


def file_of_pods(folder):
    return rendered(folder)["ConfigMap"]["run"]["data"]["cluster.toml"]


def test_pods_take_the_file_after_a_regions_last_cap_is_gone(tmp_path):
    output("init", tmp_path, "--region=north")
    output("cap", tmp_path, "--region=north", "--site=oslo", "--tokens-s=5")
    output("uncap", tmp_path, "--region=north", "--site=oslo")
    (tmp_path / "cluster.toml").write_text(file_of_pods(tmp_path))
    with known_bug("the chart writes an empty table in a form that hubs refuse"):
        assert call("credentials", tmp_path).stderr == ""


def test_pods_with_ipv6_addresses_listen_on_ipv6(tmp_path):
    output("init", tmp_path, "--region=north=[::1]")
    text = file_of_pods(tmp_path)
    with known_bug("the chart has one host for all listeners"):
        assert "0.0.0.0" not in text


def test_the_sites_of_a_removed_region_are_told(tmp_path):
    with Pods(tmp_path, ["north", "east", "west", "south"]) as pods:
        files = {name: pods.create(name)["/etc/headwater"] / "cluster.toml" for name in pods.names}
        output("begin", pods.folder, "--timeout-s=100")
        site = pods.site("lima", "south")
        pods.advance("south")
        output("demote", pods.folder, "--region=south", "--timeout-s=60")
        pods.advance("south")
        output("remove-region", pods.folder, "--region=south")
        pods.objects = rendered(pods.folder)
        if "run-south-0" in pods.objects["StatefulSet"]:
            files["run-south-0"].write_text(pods.resolve(file_of_pods(pods.folder)))
        else:
            pods.stop("run-south-0")
        with known_bug("the upgrade deletes the pod first", subprocess.TimeoutExpired):
            assert site.wait(10) == 1


def test_an_alert_fires_when_all_pods_are_gone_from_prometheus(tmp_path):
    firing = {"expr": 'count(ALERTS{alertstate="firing"}) > bool 0', "eval_time": "10m"}
    firing["exp_samples"] = [{"labels": "{}", "value": 1}]

    def fires(values):
        series = [{"series": 'up{job="headwater"}', "values": values}]
        case = {"interval": "1m", "input_series": series, "promql_expr_test": [firing]}
        rules = {"rule_files": [str(ROOT / "packaging/alerts.yml")], "tests": [case]}
        (tmp_path / "case.yml").write_text(yaml.dump(rules))
        return subprocess.run(["promtool", "test", "rules", tmp_path / "case.yml"]).returncode == 0

    assert fires("1 0x10")
    with known_bug("the rules know only targets that fail"):
        assert fires("1 stale")
