"""The lab draws changes of voters, and judges a run by the voters of each moment."""

from headwater_lab.records.history import History
from headwater_lab.scenarios.chaos import add_voter_changes, draw_scenario
from headwater_lab.scenarios.scenario_file import parse_scenario


def test_the_drawn_changes_are_allowed_and_leave_a_seeds_other_faults_as_they_are():
    for seed in range(100):
        source = add_voter_changes(draw_scenario(seed))
        assert all(event in source["event"] for event in draw_scenario(seed)["event"])
        scenario = parse_scenario(source)
        voters = {f"region:{region.name}" for region in scenario.replicas}
        changes = [event for event in scenario.events if event.do in ("promote", "demote")]
        assert len(changes) == 6
        for event in changes:
            assert (event.targets[0] in voters) == (event.do == "demote")
            voters ^= set(event.targets)
            assert 3 <= len(voters) <= 8


def test_during_a_change_only_a_majority_of_both_sets_owes_versions():
    scenario = parse_scenario(
        {"region": [{"name": name, "sites": 1, "replica": name != "d"} for name in "abcd"]}
        | {"duration_s": 4, "wan": {"mbit_s": 8}, "model": {"kind": "synthetic", "values": 20_000}}
    )
    actions = [{"t": 0, "event": "process", "name": f"hub:{n}", "state": "running"} for n in "ab"]
    old, new = [0, 1, 2], [0, 1, 2, 3]
    for t, sets in enumerate([[old, new], [new], [[0, 1, 3]]], start=1):
        actions.append({"t": t, "event": "voters", "sets": sets})
    history = History(scenario, actions, (0, 4))
    assert history.connected(scenario.regions[0]) == [(0, 1), (3, 4)]
