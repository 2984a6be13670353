"""A schedule's clock, in runs whose versions come late."""

import pytest
from headwater.clock import Clock, Reading
from headwater.records import progress_of

END, VERSION_TICKS, DELAY_TICKS = 600, 12, 30


def positions(own_pace, run_pace, pause=range(0), fates_early=0):
    """The clock after each of the site's steps. Paces are in steps a tick."""
    clock, made, found = Clock(Reading(0, 0, 0)), [0], []
    while not found or found[-1][1] < END:
        tick = len(made)
        made.append(made[-1] + own_pace * (tick not in pause))
        known = max(0, (tick - DELAY_TICKS) // VERSION_TICKS * VERSION_TICKS)
        judged = made[known and known + fates_early]
        found.append((tick, clock.read(Reading(known * run_pace, made[-1], judged))))
    return found


@pytest.mark.parametrize("fates_early", [0, VERSION_TICKS, -VERSION_TICKS])
def test_a_site_alone_keeps_its_own_count(fates_early):
    assert all(tick == position for tick, position in positions(1, 1, fates_early=fates_early))


@pytest.mark.parametrize("pace", [0.1, 0.5, 3, 10])
def test_slow_and_fast_sites_end_with_the_run(pace):
    found = positions(pace, 1)
    assert abs(found[-1][0] - END) <= DELAY_TICKS + VERSION_TICKS
    assert sorted(found, key=lambda each: each[1]) == found


def test_a_site_that_has_paused_does_not_leap_past_the_run():
    found = positions(1, 1, pause=range(100, 400))
    assert all(position <= tick + VERSION_TICKS for tick, position in found)


def test_a_site_that_is_cut_off_goes_on():
    clock = Clock(Reading(50, 0, 0))
    assert clock.read(Reading(50, 500, 0)) == 550


@pytest.mark.parametrize(("exact", "whole"), [(804.4, 804), (804.5, 805), (805.5, 806)])
def test_half_a_step_is_rounded_up_as_the_commands_round_it(exact, whole):
    progress = progress_of((exact, 0, "", 0, 0, exact, 0, 0))
    assert progress.steps == progress.undone_steps == whole
