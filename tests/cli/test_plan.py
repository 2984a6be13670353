"""`headwater plan`, as a user calls it."""

import json

import pytest
from command import call, output, refusal

REGIONS = ("--region=north", "--region=east", "--region=west")


def test_plan_reads_a_folder_or_a_file(tmp_path):
    output("init", tmp_path, *REGIONS, "--budget-mbit-s", 10_000)
    plan = json.loads(output("plan", tmp_path, "--values", "13B", "--json"))
    assert (plan["period_set_by"], plan["short_of"]) == ("links", "memory")
    assert "can't keep this pace" in output("plan", tmp_path, "--values=13B")
    stripes = ("--stripes", plan["stripes_needed"])
    fitted = output("plan", tmp_path / "cluster.toml", "--values", 13e9, *stripes, "--json")
    assert json.loads(fitted)["memory_bytes"] <= 256e9 < plan["memory_bytes"]
    assert json.loads(fitted)["short_of"] is None
    assert f"{plan['period_s']:.2f} s, set by the links" in output("plan", tmp_path, "--values=13b")


def test_plan_sizes_400_billion_values_on_48_sites_of_256_ranks(tmp_path):
    output("init", tmp_path, *REGIONS, "--budget-mbit-s", 10_000)
    job = ("plan", tmp_path, "--values=400B", "--sites=48", "--step-s=12", "--memory-gb=512")

    def plan(*options):
        return json.loads(output(*job, "--json", *options))

    stripes = f"--stripes={plan('--ranks=256')['stripes_needed']}"
    many, one = plan(stripes, "--ranks=256"), plan(stripes)
    assert many["short_of"] is None
    assert one["memory_bytes"] + 0.5e9 < many["memory_bytes"] <= 512e9
    assert many["cores"] > one["cores"]
    assert "16000 ranks that a hub takes" in refusal(*job, "--ranks=512")


def test_plan_counts_the_link_that_a_data_center_s_machines_share(tmp_path):
    output("init", tmp_path, *REGIONS, "--budget-mbit-s", 10_000)
    job = ("plan", tmp_path, "--values=13B", "--cores=0", "--data-center-mbit-s=400000")

    def plan(*options):
        return json.loads(output(*job, "--json", *options))

    spread, together = plan("--stripes=12"), plan("--stripes=12", "--data-centers=1")
    one_update_s = 13e9 * spread["lan_bits"] / 400e9
    assert spread["upload_s"] == pytest.approx(11 / 12 * one_update_s, rel=0.1)
    assert together["upload_s"] == pytest.approx(12 * spread["upload_s"])
    assert together["short_of"] == "data centers' links"
    assert "put the hub's machines in more of them" in output(*job, "--data-centers=1")
    # A thirteenth stripe doubles one data center's load, and none makes a site's own link faster.
    assert plan("--stripes=13")["upload_s"] > 1.8 * spread["upload_s"]
    assert plan("--stripes=48")["upload_s"] == pytest.approx(spread["upload_s"])


def test_plan_refuses_bad_numbers(tmp_path):
    output("init", tmp_path, *REGIONS)
    assert "from 1 to 2^40" in refusal("plan", tmp_path, "--values", "9T")
    unbounded = call("plan", tmp_path, "--values", "1M", "--step-s", "nan")
    assert unbounded.returncode == 2
    assert "is not a number from" in unbounded.stderr
    assert call("plan", tmp_path, "--values", "many").returncode == 2
