"""An operator's quarantines, on real hubs."""

from concurrent.futures import ThreadPoolExecutor
from itertools import islice

import headwater
import numpy as np
import pytest
from command import eventually, objects, output, refusal
from local_run import PATIENCE_S, step_until
from open_site import OpenSite
from tally import Tally

ODD = "odd.1"


class Marker:
    """Each step adds 1 to a value of its own."""

    def __init__(self, run, place, **options):
        self.place, self.marks = place, np.zeros(4, np.float32)
        self.site = run.join(OpenSite, {"marks": self.marks}, **options)

    def step(self):
        self.marks[self.place] += 1
        self.site.step(10)


def until(marker, text, *others):
    """Steps all of them, until a new update of the first has that verdict or refusal."""
    old = max((each.last_update for each in marker.site.receipts), default=0)
    step_until(
        lambda: any(
            each.last_update > old and text in each.verdict + each.refusal
            for each in marker.site.receipts
        ),
        *(each.step for each in (marker, *others)),
    )


@pytest.mark.parametrize(("member", "kind"), [([f"--site={ODD}"], "site"), ([], "region")])
def test_work_in_quarantine_is_in_no_version_and_earns_nothing(voting_run, member, kind):
    run, member = voting_run, ["--region=south", *member]
    for region, name in (("north", "site-0"), ("south", ODD)):
        run.options(region, name)
    (run.folder / "credentials/authority.pem").unlink()
    sound, odd = Marker(run, 0), Marker(run, 1, region="south", name=ODD)
    until(odd, "applied", sound)
    assert "is quarantined" in output("quarantine", run.folder, *member)
    assert "already" in refusal("quarantine", run.folder, *member)
    reason = f"an operator has quarantined the {kind}"
    until(odd, reason, sound)
    step_until(lambda: all(each.verdict != "pending" for each in odd.site.receipts), sound.step)

    def books():
        return next(row for row in objects("members", run.folder) if row["site"] == ODD)

    before = books()
    assert before["quarantine"] == "ordered"
    assert "is quarantined by an operator" in output("members", run.folder)
    run.crash()
    run.start()
    until(odd, reason, sound)
    until(sound, "applied", odd)
    step_until(lambda: reason in output("status", run.folder), sound.step, odd.step)

    # A site in quarantine that trains on holds up no export.
    sound.site.leave(PATIENCE_S)
    with ThreadPoolExecutor(1) as pool:
        exported = pool.submit(run.exported)
        step_until(exported.done, odd.step)
    with pytest.raises(headwater.RefusedError, match=reason):
        odd.site.leave(PATIENCE_S)

    odd = Marker(run, 2, region="south", name=ODD)
    until(odd, reason)
    assert books()["applied_tokens"] == before["applied_tokens"]
    assert run.exported()["marks"].tolist() == exported.result()["marks"].tolist()
    assert "is released" in output("release", run.folder, *member)
    until(odd, "applied")
    odd.site.leave(PATIENCE_S)
    assert run.exported()["marks"][2] > 0
    assert books()["refused_tokens"] > before["refused_tokens"]
    assert books()["quarantine"] == "none"


@pytest.mark.parametrize(("region", "site"), [("north", ["--site=odd"]), ("south", [])])
def test_other_sites_train_the_samples_of_a_member_in_quarantine(plain_run, region, site):
    run, data = plain_run, headwater.Data("rows", 600)
    odd = Tally(run, 600, region=region, name="odd")
    sound = Tally(run, 600)
    pool = ThreadPoolExecutor(2)

    def train_both():
        batches = iter(odd.site.batches(data, 4))
        step_until(lambda: objects("members", run.folder), lambda: odd.train(islice(batches, 1)))
        output("quarantine", run.folder, "--region", region, *site)
        others = pool.submit(lambda: sound.train(sound.site.batches(data, 4)))
        odd.train(batches)
        others.result(PATIENCE_S)

    pool.submit(train_both).result(2 * PATIENCE_S)
    assert run.exported()["counts"].min() > 0
    assert sum(row["applied_tokens"] for row in objects("members", run.folder)) == 600


def test_status_shows_the_quarantine_of_a_region_without_sites(run):
    def is_shown():
        return "south: it is quarantined" in output("status", run.folder)

    marker = Marker(run, 0)
    until(marker, "applied")
    marker.site.leave(PATIENCE_S)
    assert not is_shown()
    output("quarantine", run.folder, "--region=south")
    eventually(is_shown)
    assert "north: it is quarantined" not in output("status", run.folder)
    output("release", run.folder, "--region=south")
    eventually(lambda: not is_shown())


def test_a_bad_call_changes_nothing(run):
    until(Marker(run, 0, name="oslo"), "applied")
    sites = f"--credentials={run.options()['credentials']}"
    for words, error in [
        ("quarantine --region=west", "west"),
        ("quarantine --region=north --site=\x01", "can't be a site's name"),
        ("quarantine --region=north --site=olso", 'no work of a site "olso" in north'),
        ("quarantine --region=south --site=oslo", 'no work of a site "oslo" in south'),
        (f"quarantine --region=north {sites}", "may not change the run"),
        ("release --region=north --site=oslo", "has no quarantine"),
    ]:
        verb, *options = words.split()
        assert error in refusal(verb, run.folder, *options)
    assert "a site's name" in refusal("quarantine", run.folder, "--region=north", "--site", "")
    assert "quarantined" not in output("members", run.folder)
