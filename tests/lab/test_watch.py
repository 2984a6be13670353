"""What the lab shows while a run goes on."""

import pytest
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.lines import append_line
from headwater_lab.running.watch import Watch
from headwater_lab.scenarios.scenario_file import load_scenario
from lab_testing import SMOKE


@pytest.mark.parametrize("broken", [1e9, float("nan")])
def test_one_broken_site_does_not_swamp_the_training_loss(tmp_path, broken):
    scenario, folder = load_scenario(SMOKE), RunFolder(tmp_path)
    folder.prepare()
    for site in scenario.sites:
        append_line(folder.site_record(site), "step", loss=broken if site.slot == 2 else 2.5)
    watch = Watch(scenario, folder)
    watch.read_sites()
    assert watch.training_loss() == pytest.approx(2.5)
