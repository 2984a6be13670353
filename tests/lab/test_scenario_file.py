import re
import tomllib

import pytest
from headwater_lab.errors import UsageError
from headwater_lab.scenarios.chaos import draw_scenario
from headwater_lab.scenarios.scenario_file import load_scenario, parse_scenario
from headwater_lab.scenarios.toml_text import toml_of
from lab_testing import SCENARIOS, SMOKE, lab


def event(**keys):
    pairs = {"at_s": 1, "do": "kill", "target": ["leader"]} | keys
    return "event=[{" + toml_of({"t": pairs}).split("]\n", 1)[1].strip().replace("\n", ",") + "}]"


@pytest.mark.parametrize("file", [f for f in SCENARIOS.glob("*.toml") if f.name != "target.toml"])
def test_every_shipped_scenario_loads(file):
    assert load_scenario(file).sites


def test_the_main_job_is_read_as_written():
    scenario = load_scenario(SCENARIOS / "halvard-faults.toml")
    assert (len(scenario.sites), len(scenario.replicas), scenario.disks_at_risk) == (96, 8, 2)
    assert [site.step_ms for site in scenario.sites[12:14]] == [600, 400]
    assert {region.budget_mbit_s for region in scenario.regions} == {7.7}
    round_trips = scenario.round_trips_ms().values()
    assert (len(round_trips), min(round_trips), max(round_trips)) == (28, 80, 200)


def test_set_reaches_tables_and_lists():
    overrides = ["seed=2", "hub.beat=adaptive", "region.*.sites=3", "region.lima.mbit_s=5"]
    scenario = load_scenario(SMOKE, overrides)
    assert (scenario.seed, scenario.hub, len(scenario.sites)) == (2, {"beat": "adaptive"}, 9)
    assert [region.budget_mbit_s for region in scenario.regions] == [8, 8, 5]


@pytest.mark.parametrize(
    ("override", "message"),
    [
        ("duraton_s=3", "duraton_s is not a known key; did you mean duration_s?"),
        ("duration_s=nan", "duration_s is NaN; give a number from 1"),
        ("duration_s=true", "duration_s is true; give a number"),
        ("seed=1.5", "seed is 1.5; give a whole number"),
        ("model=lm", "write it as a table, under [model]"),
        ("model.kind=gpt", 'model.kind is "gpt"; use one of "lm"'),
        ("model.kind=script", "model.command is missing"),
        ("model.values=100", "the marks of 5 sites need at least"),
        ("wan.rtt_ms=[200,80]", "give the shortest and the longest"),
        ("wan.loss_percent=101", "wan.loss_percent is 101"),
        ("hub.beat=[1]", "hub.beat is [1]"),
        ("lan.rtt_ms=-5", "lan.rtt_ms is -5"),
        ("hub.stripes=0", "hub.stripes is 0"),
        ("region.1.name=oslo", 'region.1.name is "oslo"; another region'),
        ("region.0.name=../x", "use up to 32 ASCII letters"),
        ("region.*.sites=0", "region.sites add up to 0"),
        ("region.*.sites=1000", "give 1 to 1000 in all"),
        ("region.*.replica=false", "let at least one hub vote"),
        ("region.paris.sites=1", "has no such table"),
        ("expect.max_final_loss=2", "this model has no loss"),
        ("seed", "write it as KEY=VALUE"),
        (event(do="explode"), 'event.0.do is "explode"'),
        (event(target=["site:oslo/2"]), "oslo has 2 sites"),
        (event(target=["region:paris"]), 'no region is named "paris"'),
        (event(do="slow"), "slow acts on sites"),
        (event(do="old_disk"), "event.0.age_s is missing"),
        (event(do="link"), "give the link's new mbit_s"),
        (event(do="cut"), "at least two regions"),
        (event(one_way=True), 'does not go with do = "kill"'),
    ],
)
def test_a_mistake_names_the_key_and_the_fix(override, message):
    with pytest.raises(UsageError, match=re.escape(message)):
        load_scenario(SMOKE, [override])


@pytest.mark.parametrize(
    ("contents", "message"),
    [
        (None, "No such file"),
        (b"seed = = 1", "line 1"),
        ("seed = 1".encode("utf-16"), "not UTF-8"),
        (b"#" * 2_000_000, "over 1 MiB"),
    ],
    ids=["missing", "syntax", "encoding", "size"],
)
def test_a_bad_file_exits_with_2(tmp_path, contents, message):
    if contents:
        (tmp_path / "bad.toml").write_bytes(contents)
    result = lab("run", tmp_path / "bad.toml", "--out", tmp_path / "out")
    assert (result.returncode, message in result.stderr) == (2, True), result.stderr
    assert not (tmp_path / "out").exists()


def test_a_file_saved_on_windows_reads_the_same(tmp_path):
    (tmp_path / "s.toml").write_text(SMOKE.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert load_scenario(tmp_path / "s.toml") == load_scenario(SMOKE)


@pytest.mark.parametrize(
    ("text", "cause"),
    [("a." * 300_000 + "b = 1", "over 5000 dots"), ("seed =\u00a01", "has '\\xa01'")],
    ids=["deep key", "no-break space"],
)
def test_text_that_is_no_scenario_is_refused_with_its_cause(tmp_path, text, cause):
    (tmp_path / "s.toml").write_text(text, encoding="utf-8")
    with pytest.raises(UsageError, match=re.escape(cause)):
        load_scenario(tmp_path / "s.toml")


def test_chaos_draws_valid_scenarios_that_lose_at_most_r_disks():
    kinds, sizes = set(), set()
    for seed in range(300):
        source = draw_scenario(seed)
        assert tomllib.loads(toml_of(source)) == draw_scenario(seed)
        scenario = parse_scenario(source)
        voters = {"leader", *(f"replica:{region.name}" for region in scenario.replicas)}
        lost = [
            e for e in scenario.events if e.do in ("wipe", "old_disk") and e.targets[0] in voters
        ]
        assert len(lost) <= scenario.disks_at_risk
        kinds |= {event.do for event in scenario.events}
        sizes.add(len(scenario.regions))
    assert (len(kinds), sizes) == (9, set(range(3, 10)))
