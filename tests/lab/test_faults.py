import itertools

import pytest
from headwater_lab.faults import conditions_under, resolve
from headwater_lab.figures import loss_at, time_to
from headwater_lab.history import Phase
from headwater_lab.scenario import Event, Link
from headwater_lab.scenario_file import load_scenario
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


def test_the_loss_curve_is_interpolated():
    curve = [[0, 5.0], [10, 3.0], [15, None], [20, 2.0], [30, 2.6], [40, 1.0]]
    assert time_to(curve, 2.5) == pytest.approx(15)
    assert time_to(curve, 0.5) is None
    assert loss_at(curve, 35) == pytest.approx(1.8)
    assert loss_at(curve, 41) is None
