"""What the Helm chart makes of unusual cluster files, and the alert for pods that are gone."""

import subprocess
import tomllib

import pytest
import yaml
from command import call, output
from pods import HELM, ROOT, file_of_pods

pytestmark = pytest.mark.skipif(not HELM, reason="needs helm: see .ci/install-helm")


def test_pods_take_the_file_after_a_regions_last_cap_is_gone(tmp_path):
    output("init", tmp_path, "--region=north")
    output("cap", tmp_path, "--region=north", "--site=oslo", "--tokens-s=5")
    output("uncap", tmp_path, "--region=north", "--site=oslo")
    (tmp_path / "cluster.toml").write_text(file_of_pods(tmp_path))
    assert call("credentials", tmp_path).stderr == ""


def test_pods_with_ipv6_addresses_listen_on_ipv6(tmp_path):
    output("init", tmp_path, "--region=north=[::1]")
    text = file_of_pods(tmp_path)
    assert "0.0.0.0" not in text


def test_pods_with_only_names_listen_on_ipv6_too(tmp_path):
    output("init", tmp_path, "--region=north=hub.example")
    text = file_of_pods(tmp_path)
    assert "[::]" in text
    assert "0.0.0.0" not in text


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
    assert fires("1 stale")


def test_a_capped_sites_name_stays_as_it_is(tmp_path):
    output("init", tmp_path, "--region=north")
    for name in 'a":b', "oslo":
        output("cap", tmp_path, "--region=north", "--site", name, "--tokens-s=5")
    assert tomllib.loads(file_of_pods(tmp_path))["region"][0]["caps"] == {'a":b': 5, "oslo": 5}
