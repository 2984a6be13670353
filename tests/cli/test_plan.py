"""`headwater plan`, as a user calls it."""

import json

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


def test_plan_refuses_bad_numbers(tmp_path):
    output("init", tmp_path, *REGIONS)
    assert "from 1 to 2^40" in refusal("plan", tmp_path, "--values", "9T")
    unbounded = call("plan", tmp_path, "--values", "1M", "--step-s", "nan")
    assert unbounded.returncode == 2
    assert "is not a number from" in unbounded.stderr
    assert call("plan", tmp_path, "--values", "many").returncode == 2
