import itertools

import pytest
from headwater_lab.records.history import Phase
from headwater_lab.records.hub_states import hub_lines
from headwater_lab.reports.figures import loss_at, time_to
from headwater_lab.scenarios.chaos import draw_scenario
from headwater_lab.scenarios.faults import conditions_under, resolve
from headwater_lab.scenarios.scenario import Event, Link
from headwater_lab.scenarios.scenario_file import load_scenario, parse_scenario
from headwater_lab.scenarios.uneven import make_uneven
from lab_testing import SMOKE

SCENARIO = load_scenario(SMOKE)


def under(*events):
    leader = SCENARIO.regions[1]
    return conditions_under(SCENARIO, [resolve(SCENARIO, event, leader) for event in events])


def connected(*events):
    return {region.name for region in Phase(SCENARIO, (0, 1), under(*events)).connected}


def test_a_process_stays_down_while_any_event_holds_it():
    events = [Event(0, "kill", ("leader",)), Event(0, "pause", ("region:tokyo",))]
    for order in itertools.permutations(events):
        stopped = {
            name: state for name, state in under(*order).states.items() if state != "running"
        }
        assert stopped == {"hub:tokyo": "down", "site:tokyo/0": "paused", "site:tokyo/1": "paused"}


def test_a_one_way_partition_drops_only_what_its_targets_send():
    assert under(Event(0, "partition", ("region:oslo", "leader"), one_way=True)).cuts == {
        (0, 2),
        (1, 2),
    }


def test_link_events_change_only_what_they_name():
    events = Event(0, "link", ("leader",), mbit_s=1), Event(0, "link", ("all",), loss_percent=2)
    assert under(*events).links == [Link(8, 2), Link(1, 2), Link(8, 2)]


def test_who_counts_as_connected():
    assert connected(Event(0, "cut", ("region:oslo", "region:lima"))) == {"oslo", "tokyo", "lima"}
    assert connected(Event(0, "partition", ("leader",), one_way=True)) == {"oslo", "lima"}
    assert (
        connected(Event(0, "partition", ("leader",)), Event(0, "pause", ("replica:oslo",))) == set()
    )


STRIPED = load_scenario(SMOKE, ["hub.stripes=2", "region.tokyo.spares=1", "hub.takeover_s=2"])


def test_a_target_is_one_machine_or_all_of_a_hub():
    def hit(target):
        return resolve(STRIPED, Event(0, "kill", (target,)), STRIPED.regions[0]).processes

    assert hit("stripe:oslo/1") == ("hub:oslo/1",)
    assert hit("spare:tokyo/0") == ("hub:tokyo/2",)
    assert hit("aggregator:tokyo") == ("hub:tokyo/0", "hub:tokyo/1", "hub:tokyo/2")


def outages(hub, *changes):
    actions = [
        {"t": t, "event": "process", "name": f"hub:{hub}/{machine}", "state": state}
        for t, machine, state in changes
    ]
    lines = hub_lines(STRIPED, actions, (0, 100))
    return [line["t"] for line in lines if line["name"] == f"hub:{hub}"][1:]


def test_a_hub_is_out_while_a_stripe_is_unless_a_spare_can_take_over():
    assert outages("oslo", (10, 1, "paused"), (50, 1, "running")) == [10, 50]
    assert outages("tokyo", (10, 1, "paused"), (50, 1, "running")) == [10, 15, 50, 53]
    assert outages("tokyo", (10, 1, "down"), (30, 2, "down"), (50, 1, "running")) == [
        10,
        15,
        30,
        55,
    ]


def test_chaos_draws_stripes_and_spares_that_risk_few_enough_disks():
    scenarios = [parse_scenario(draw_scenario(seed)) for seed in range(100)]
    assert {scenario.stripes for scenario in scenarios} == {1, 2, 3, 4}
    assert any(region.spares for scenario in scenarios for region in scenario.replicas)
    for scenario in scenarios:
        losses = [event for event in scenario.events if event.do in ("wipe", "old_disk")]
        hit = {event.targets[0].split(":")[-1].split("/")[0] for event in losses}
        at_risk = [region for region in scenario.replicas if region.spares or region.name in hit]
        assert len(at_risk) + ("leader" in hit) <= scenario.disks_at_risk


def test_the_loss_curve_is_interpolated():
    curve = [[0, 5.0], [10, 3.0], [15, None], [20, 2.0], [30, 2.6], [40, 1.0]]
    assert time_to(curve, 2.5) == pytest.approx(15)
    assert time_to(curve, 0.5) is None
    assert loss_at(curve, 35) == pytest.approx(1.8)
    assert loss_at(curve, 41) is None


def test_uneven_chaos_reaches_its_extremes():
    scenarios = [parse_scenario(make_uneven(draw_scenario(seed))) for seed in range(60)]

    def widest(measure):
        return max(max(measure(s)) / min(measure(s)) for s in scenarios)

    assert max(len(s.regions) for s in scenarios) == 32
    assert widest(lambda s: [region.budget_mbit_s for region in s.regions]) >= 10
    assert widest(lambda s: [site.step_ms for site in s.sites]) >= 25
    events = [event for s in scenarios for event in s.events]
    assert any(event.detour_ms for event in events)
    assert any(event.do == "slow" and event.factor > 50 for event in events)
    kills = [[e.targets for e in s.events if e.do == "kill"] for s in scenarios]
    assert max(targets.count(target) for targets in kills for target in targets) > 15
