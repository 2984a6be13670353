"""Hubs of two stripes find broken sites by themselves."""

import headwater
import numpy as np
import pytest
from command import objects, output
from hubs import SharingHubs
from local_run import PATIENCE_S, LocalRun, step_until
from open_site import OpenSite

VALUES = 40_000
SIGNAL = np.random.default_rng(0).standard_normal(VALUES, np.float32)
UPHILL = np.random.default_rng(99).standard_normal(VALUES, np.float32)
# Data moves some rows more than others, which noise that is added for privacy doesn't.
ROWS = np.random.default_rng(98).choice(np.float32([0.6, 1.3]), VALUES // 32).repeat(32)
INPUTS = np.random.default_rng(97).standard_normal(VALUES, np.float32)


class Member:
    """Its steps are noise, and `sign` times what all have in common. With a wrong sign it also runs
    uphill, in a direction where its loss rises by `slope` for each step."""

    def __init__(self, hubs, region, number):
        self.name, self.sign, self.dice = f"site-{number}", 1, np.random.default_rng(number + 1)
        self.weights, self.drift, self.hardness = np.ones(VALUES, np.float32), 0, 0
        self.slope, self.rows = 0, ROWS
        self.site = OpenSite(
            {"w": self.weights},
            name=self.name,
            hub=",".join(hubs.site_addresses(region)),
            credentials=hubs.credential(self.name, region),
        )

    def step(self):
        noise = self.rows * self.dice.standard_normal(VALUES, np.float32)
        if self.sign:  # A row of a true gradient lies mostly along a few inputs.
            noise += INPUTS * self.dice.standard_normal(VALUES // 32, np.float32).repeat(32)
        self.hardness += self.drift
        height = float(np.mean((self.weights - 1) * UPHILL)) / 1e-4
        self.site.report_loss(np.exp(min(self.hardness + self.slope * height, 60)))
        self.weights += 1e-4 * (self.sign * SIGNAL + (self.sign < 0) * UPHILL + noise)
        self.site.step(100)

    def newest(self):
        return max((each.last_update for each in self.site.receipts), default=0)


class Run(SharingHubs):
    def __init__(self, root, settings, regions, promises=""):
        super().__init__(root, settings, stripes=2, regions=[*dict.fromkeys(regions)])
        self.edit("[promises]\n", f"[promises]\n{promises}\n")
        self.members = []

    def __exit__(self, *_):
        super().__exit__()
        for member in self.members:
            member.site.close()

    def join(self, regions):
        self.serve_all()
        self.members += [Member(self, region, number) for number, region in enumerate(regions)]
        self.until(self.members[-1], "applied")
        return self.members[-1]

    def step_until(self, done):
        """A step waits for the last one's receipts, so a busy machine doesn't lengthen updates."""
        stepped_at, waits = [-1] * len(self.members), 0

        def step():
            nonlocal stepped_at, waits
            newest = [member.newest() for member in self.members]
            waits += 1
            if waits > 10 or all(map(int.__gt__, newest, stepped_at)):  # A refusal drops a step.
                stepped_at, waits = newest, 0
                for member in self.members:
                    member.step()

        step_until(done, step)

    def until(self, member, text):
        old = member.newest()
        self.step_until(
            lambda: any(
                each.last_update > old and text in each.verdict + each.refusal
                for each in member.site.receipts
            )
        )

    def turn_to_noise(self, member):
        old = member.newest()
        self.step_until(lambda: member.newest() > old + 50)
        member.sign = 0

    def until_listed(self, member, state):
        def listed():
            return {row["site"]: row["quarantine"] for row in objects("members", self.folder)}

        step_until(lambda: listed().get(member.name) == state)

    def named(self):
        return [
            member
            for member in self.members
            if any("quarantined" in each.refusal for each in member.site.receipts)
        ]


def test_a_site_of_noise_stays_out_through_a_crash_until_it_is_mended_or_trusted(tmp_path):
    regions = ["north"] * 3
    with Run(tmp_path / "run", LocalRun.QUICK, regions) as run:
        odd = run.join(regions)
        run.turn_to_noise(odd)
        run.until(odd, "only noise")
        run.until_listed(odd, "broken")
        assert f"{odd.name} is quarantined" in output("status", run.folder)
        run.kill(*run.processes)
        run.serve_all()
        run.until(odd, "since it was found broken")
        odd.sign = 1
        run.until(odd, "applied")
        run.until_listed(odd, "none")

        run.turn_to_noise(odd)
        run.until(odd, "only noise")
        release = ("release", run.folder, "--region=north", f"--site={odd.name}")
        assert "is trusted" in output(*release, "--trust")
        run.until(odd, "applied")
        trusted_at = odd.newest()
        run.step_until(lambda: odd.newest() > trusted_at + 60)
        assert not any(
            "quarantined" in each.refusal
            for each in odd.site.receipts
            if each.first_update > trusted_at
        )
        output(*release)
        run.until(odd, "only noise")
        with pytest.raises(headwater.RefusedError, match="quarantined"):
            odd.site.leave(PATIENCE_S)
        assert run.named() == [odd]


def test_a_site_that_begins_to_add_heavy_noise_for_privacy_loses_no_work(tmp_path):
    regions = ["north"] * 3
    with Run(tmp_path / "run", LocalRun.QUICK, regions) as run:
        odd = run.join(regions)
        run.step_until(lambda: odd.newest() > 50)
        odd.rows, began_at = 100, odd.newest()
        run.step_until(lambda: odd.newest() > began_at + 100)
        run.until(odd, "applied")
        assert not run.named()


def agree(run, odd):
    def agreement():
        run.until(odd, "applied")
        hubs = objects("status", run.folder, "--region=west")
        return max(
            (site["agreement"] or 0 for hub in hubs for site in hub.get("sites", ())), default=0
        )

    step_until(lambda: agreement() > 0.2)


@pytest.mark.parametrize("settings", [LocalRun.QUICK, LocalRun.PLAIN], ids=["default", "plain"])
def test_a_flipped_region_is_found_by_the_other_regions_work(tmp_path, settings):
    regions = ["north", "east", "south", "west"]
    # A known issue: versions of a step or two cut each trial short, under the default.
    with Run(tmp_path / "run", settings, regions, "max_staleness = 100") as run:
        odd = run.join(regions)
        agree(run, odd)
        odd.sign, odd.slope = -1, 0.05
        run.until(odd, "the opposite")
        odd.sign, odd.slope = 1, 0
        run.until(odd, "applied")
        assert run.named() == [odd]


def test_a_region_whose_data_keeps_getting_harder_loses_no_work(tmp_path):
    regions = ["north", "east", "south", "west"]
    with Run(tmp_path / "run", LocalRun.QUICK, regions) as run:
        odd = run.join(regions)
        agree(run, odd)
        odd.sign, odd.slope, odd.drift = -1, 0, 0.05
        run.step_until(lambda: odd.hardness > 200 * odd.drift)
        run.until(odd, "applied")
        assert not run.named()
