"""`headwater data` and `headwater data skip`."""

import json
import re
from itertools import islice

import pytest
from command import call, objects, output, refusal
from headwater import Data
from headwater.samples.samplers import Batches
from headwater.samples.supply import Supply
from local_run import LocalRun
from tally import Tally


@pytest.fixture
def run(tmp_path):
    with LocalRun(tmp_path / "run", LocalRun.PREDICTABLE, regions=["north"]) as started:
        yield started


def train(run, steps=None, name="rows", size=200, **options):
    """Returns the samples, and the version that has the last of them."""
    tally = Tally(run, 200)
    tally.train(islice(tally.site.batches(Data(name, size, **options), 4), steps))
    tally.site.leave()
    return tally.trained, objects("data", run.folder)[0]["version"]


def listed(run, *words):
    rows = objects("data", run.folder, "--samples", *words)
    return sorted(i for row in rows for each in row.get("samples", ()) for i in each["indices"])


def test_a_spike_is_traced_to_its_samples_which_are_then_undone_and_skipped(run):
    early, good = train(run, 10)
    output("pin", run.folder, good)
    spike, bad = train(run, 5)
    late, _ = train(run, 5)
    versions = "--from", good + 1, "--to", bad
    assert listed(run, *versions) == sorted(spike)
    assert listed(run, "--from=0") == sorted(early + spike + late)
    assert str(spike[0]) in re.findall(r"\d+", output("data", run.folder, *versions, "--samples"))
    [now] = objects("data", run.folder)[0]["open_passes"]
    assert (now["done"], now["leased"] + now["free"]) == (80, 120)
    assert objects("data", run.folder, "--to", good)[0]["open_passes"][0]["done"] == 40

    assert "Barred 20 " in output("data", "skip", run.folder, *versions)
    output("restore", run.folder, good)
    rest, _ = train(run)
    assert sorted(early + spike + rest) == [*range(200)]
    assert run.exported()["counts"].round().tolist() == [n not in spike for n in range(200)]
    assert re.search(r"passes done: 1 of 1\n.*\n +0 +180 +0 +0 +20\n", output("data", run.folder))
    assert f"restores version {good}" in output("data", run.folder, "--from=0")


def test_samples_are_barred_by_index_and_mistakes_are_named(run):
    Tally(run, 200).site.close()
    assert "no site has asked" in output("data", run.folder)
    assert "has no data set" in refusal("data", "skip", run.folder, "--samples=1")
    name = "web\x1b[2J"
    first, _ = train(run, 1, name)
    train(run, 1, name, size=100, content=b"other")
    assert "\x1b" not in output("data", run.folder)
    assert [line["name"] for line in objects("data", run.folder)] == [name, name]
    site = "--credentials", run.options()["credentials"]
    for words, cause in [
        ([], "say what to skip"),
        (["--samples=1"], "has 2 data sets"),
        (["--samples=1", "--set", name], "has 2 data sets named"),
        (["--samples=1", "--set=2"], "no data set named"),
        (["--samples=150-200", "--set=0"], "within 0-199"),
        (["--samples=9-3", "--set=0"], "within 0-199"),
        (["--samples=1,2", "--set=0"], "within 0-199"),
        (["--samples=1", "--set=0", *site], "operator"),
        (["--from=0", "--to=0"], "no such samples"),
        (["--from=1", "--to=99999"], "no version 99999"),
    ]:
        assert cause in refusal("data", "skip", run.folder, *words)
    assert call("data", "skip", run.folder, "--from=1").returncode == 2

    output("data", "skip", run.folder, "--set=0", "--samples=50-149", "--samples=7")
    assert objects("data", run.folder, "--set=0")[0]["barred_samples"] == [[7, 7], [50, 149]]
    rest, _ = train(run, name=name)
    assert sorted(rest) == sorted({*range(200)} - {7, *range(50, 150), *first})


def test_a_word_that_is_one_sets_number_and_anothers_name_bars_nothing(run):
    for name in "12":
        train(run, 1, name)
    assert "--set '#0'" in refusal("data", "skip", run.folder, "--set=1", "--samples=7")
    output("data", "skip", run.folder, "--set=#0", "--samples=7")
    assert [each["barred_samples"] for each in objects("data", run.folder)] == [[[7, 7]], []]


def test_the_count_of_repeats_is_that_of_their_list(run):
    def pad(passes):
        """Trains a pass whose last batch has 1 sample and 3 repeats. Returns the version."""
        tally = Tally(run, 200)
        supply = Supply(tally.site._tickets, Data("rows", 9, passes=passes), 4, least=4)
        tally.train(Batches(supply))
        tally.site.leave()
        return objects("data", run.folder)[0]["version"]

    def counts(version):
        """By the summary, the rows, their lists in JSON and their lists as text."""
        words = "data", run.folder, f"--to={version}"
        rows = [row for row in objects(*words, "--from=0", "--samples") if "delta" in row]
        lines = re.findall(r"  repeats: .*", output(*words, "--from=0", "--samples"))
        return [
            objects(*words)[0]["repeats"],
            sum(row["repeats"] for row in rows),
            sum(len(each["indices"] + each["barred"]) for row in rows for each in row["repeated"]),
            sum(len(json.loads(each)) for each in re.findall(r"\[.*?\]", "".join(lines))),
        ]

    first, second = pad(1), pad(2)
    assert (counts(first), counts(second)) == ([3] * 4, [6] * 4)
    output("data", "skip", run.folder, "--samples=0-8")
    _, later = train(run, 1, name="others")
    assert [line["name"] for line in objects("data", run.folder)] == ["rows", "others"]
    assert counts(later) == [6] * 4
