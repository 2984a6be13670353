"""Versions as a reader gets them, and its figures as an operator sees them, on real hubs."""

import math
import subprocess
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import headwater
import numpy as np
import pytest
from command import BIN, eventually, objects, output, refusal
from hubs import SharingHubs
from local_run import PATIENCE_S, LocalRun, step_until
from open_site import OpenSite
from readers import credential_of, reader_of
from safetensors.numpy import load_file
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

ODD_NAME = 'größe/"\\<b>{x}'


class Walker:
    def __init__(self, run, buffers=None):
        self.dice = np.random.default_rng(1)
        self.weights = self.dice.standard_normal((300, 301), np.float32)
        tensors = {"w": self.weights, "b": np.ones(7, np.float32), **(buffers or {})}
        self.site = run.join(OpenSite, tensors, buffers=list(buffers or ()))

    def step(self):
        self.weights[0] += 0.001 * self.dice.standard_normal(301, np.float32)
        self.site.report_loss(2.0)
        self.site.step(100)

    def advance(self, versions):
        goal = self.site.version.number + versions
        step_until(lambda: self.site.version.number >= goal, self.step)


def one_hub(folder, *settings):
    return LocalRun(folder / "run", "\n".join([LocalRun.QUICK, *settings]), regions=["north"])


def cluster_of(run):
    return objects("status", run.folder)[0]["cluster"]


def evaluations_of(run, *options):
    return [x for entry in objects("ledger", run.folder, *options) for x in entry["evaluations"]]


def is_gone(reader, number):
    try:
        reader.hold(number).close()
    except headwater.RefusedError as error:
        return "doesn't hold version" in str(error)
    return False


def curves_in(folder):
    events = EventAccumulator(str(folder), size_guidance={"scalars": 0}).Reload()
    return {x: [(at.step, at.value) for at in events.Scalars(x)] for x in events.Tags()["scalars"]}


def test_arrays_and_shards_are_the_exports_values_in_every_type(tmp_path):
    buffers = {
        "count": np.array([2**62 + 1, -5]),
        "mean": np.array([0.25, np.inf], np.float32),
    }
    with one_hub(tmp_path) as run:
        walker = Walker(run, buffers)
        walker.advance(3)
        walker.site.leave(PATIENCE_S)
        exported = load_file(run.export())
        with reader_of(run) as reader, reader.hold() as version:
            arrays, shards = version.arrays(), list(version.shards())
        applied = objects("members", run.folder)[0]["applied_tokens"]
    assert arrays.keys() == exported.keys()
    for name, array in (exported | buffers).items():
        np.testing.assert_array_equal(arrays[name], array, strict=True)
    assert sum(each.values.size for each in shards) == sum(each.size for each in arrays.values())
    assert max(each.values.size for each in shards) < arrays["w"].size
    assert version.progress.tokens == applied
    with pytest.raises(headwater.HeadwaterError, match="no longer held"):
        version.arrays()


def test_a_version_stays_while_it_is_held_and_goes_when_its_reader_dies(tmp_path):
    script = "import headwater, sys; held = headwater.Reader(timeout_s=120).hold(int(sys.argv[1]))"
    script += "; open(sys.argv[2], 'w'); sys.stdin.read()"
    with one_hub(tmp_path, "checkpoint_every = 2", "history = 0") as run:
        walker, reader = Walker(run), reader_of(run)
        walker.advance(3)
        with reader.hold() as version:
            before = version.arrays()
            words = ("-c", script, str(version.number), tmp_path / "held")
            other = run.python(*words, stdin=subprocess.PIPE)
            eventually((tmp_path / "held").exists)
        with other:
            step_until(lambda: walker.site.version.number > version.number + 4, walker.step)
            step_until(lambda: is_gone(reader, version.number + 4), walker.step)
            with reader.hold(version.number) as again:
                np.testing.assert_equal(again.arrays(), before)
            other.kill()
        step_until(lambda: is_gone(reader, version.number), lambda: walker.advance(1))


def test_a_slow_follower_gets_each_version_that_is_kept_by_tokens(tmp_path):
    with one_hub(tmp_path, "checkpoint_every = 2", "history = 0", "keep_every_tokens = 5e3") as run:
        walker = Walker(run)
        versions = reader_of(run).follow()
        assert next(versions).number == 0
        step_until(lambda: walker.site.progress.tokens > 21_000, walker.step)
        walker.site.leave(PATIENCE_S)
        kept = objects("history", run.folder)[0]["kept"]
        assert kept[-1]["tokens"] >= 20_000
        for expected, version in zip(kept, versions, strict=False):
            assert version.number == expected["version"]
            assert version.progress.tokens == expected["tokens"]
            file = run.export(options=["--version", version.number])
            np.testing.assert_equal(version.arrays(), load_file(file))


def test_an_evaluated_ruin_is_shown_everywhere_until_it_is_undone(tmp_path):
    with one_hub(tmp_path, "history = 0") as run:
        walker, reader, numbers = Walker(run), reader_of(run), []
        for loss in (3, 2.5, math.nan):
            walker.advance(3)
            with reader.hold() as version:
                version.report({"loss": loss, ODD_NAME: np.float32(0.5)}, PATIENCE_S)
                output("pin", run.folder, version.number)
            numbers.append(version.number)
            step_until(lambda: walker.site.version.number >= numbers[-1], walker.step)
        _, good, bad = numbers
        cluster, text = cluster_of(run), output("status", run.folder)
        assert cluster["in_doubt"] and cluster["last_good_kept_version"] == good
        assert cluster["evaluated"] == {
            "loss": {"version": bad, "value": None},
            ODD_NAME: {"version": bad, "value": 0.5},
        }
        assert f"Version {bad} was evaluated: größe" in text
        assert f"version {bad} has an evaluated loss of nan, where version {good} had 2.5" in text
        assert f"good kept version is {good}, with an evaluated loss of 2.5" in text
        address = objects("status", run.folder)[0]["metrics_address"]
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{address}/metrics", timeout=PATIENCE_S
        ) as answer:
            metrics = answer.read().decode().replace('run="test",region="north",machine="0"', "")
        assert f"headwater_last_good_kept_version{{}} {good}\n" in metrics
        assert 'headwater_evaluated_figure{,figure="größe/\\"\\\\<b>{x}"} 0.5\n' in metrics
        figures = {"loss": 2.5, ODD_NAME: 0.5}
        assert evaluations_of(run)[1] == {"version": good, "reporter": "judge", "figures": figures}
        assert f"version {good} was evaluated by judge" in output("ledger", run.folder, "--from=1")

        output("restore", run.folder, good)
        version.report({"loss": 99}, PATIENCE_S)
        cluster = cluster_of(run)
        assert "evaluated loss of" not in str(cluster["notes"]) and not cluster["evaluated"]


def test_bad_reports_are_refused_and_leave_nothing_in_the_ledger(tmp_path):
    with one_hub(tmp_path) as run:
        Walker(run)
        reader = reader_of(run)
        version = reader.hold()
        for figures, cause in [
            ({}, "1 to 32 figures"),
            (dict.fromkeys(map(str, range(33)), 1), "this has 33"),
            ({"é" * 33: 1}, "1 to 64 bytes"),
            ({"": 1}, "1 to 64 bytes"),
            ({"a\nb": 1}, "printable"),
            ({"loss": "2"}, "one number"),
            ({"loss": np.ones(2)}, "one number"),
            (2.5, "give a dict"),
        ]:
            with pytest.raises(headwater.HeadwaterError, match=cause):
                version.report(figures, PATIENCE_S)
        with pytest.raises(headwater.RefusedError, match="--reader NAME"):
            headwater.Reader(**run.options()).hold().report({"loss": 1}, PATIENCE_S)
        with pytest.raises(headwater.RefusedError, match="no version 7 yet"):
            reader.hold(7)
        assert not evaluations_of(run)
        largest = {f"{number:064}": number for number in range(32)}
        version.report(largest, PATIENCE_S)
        assert [each["figures"] for each in evaluations_of(run)] == [largest]


def test_a_follower_of_a_striped_hub_goes_on_through_crashes_and_no_figure_is_lost(tmp_path):
    with SharingHubs(tmp_path, "beat = 0.2", stripes=2) as hubs:
        hubs.begin("east", "north")
        address = ",".join(hubs.site_addresses("north"))
        reader = headwater.Reader(address, credential_of(hubs), PATIENCE_S)
        sent = []

        def evaluate():
            for version in reader.follow():
                total = sum(float(each.sum()) for each in version.arrays().values())
                version.report({"sum": total}, PATIENCE_S)
                yield version.number, total

        def take(count):
            sent.extend(next(reports) for _ in range(count))

        reports = evaluate()
        with ThreadPoolExecutor(1) as pool, reader:
            for victims in (["north"], ["north@1"], [*hubs.machines("north"), "east", "west"]):
                pool.submit(take, 2).result(PATIENCE_S)
                hubs.kill(*victims)
                waiting = pool.submit(take, 1)
                for region, _, stripe in (name.partition("@") for name in victims):
                    hubs.serve(region, int(stripe or 0))
                waiting.result(2 * PATIENCE_S)
        hubs.advance("west")
        found = evaluations_of(hubs, "--region=west")
        assert [(each["version"], each["figures"]["sum"]) for each in found] == sent
        assert sent == sorted(dict(sent).items())


def test_tensorboard_reads_the_curves_by_step_and_by_token(tmp_path):
    out = tmp_path / "curves"
    with LocalRun(tmp_path / "run", non_voters=["south"]) as run:
        walker, reader, places = Walker(run), reader_of(run), []

        def evaluate(loss):
            steps = places[-1].steps if places else 0
            step_until(lambda: walker.site.progress.steps > steps, walker.step)
            with reader.hold() as version:
                version.report({"loss": loss, ODD_NAME: math.inf}, PATIENCE_S)
            places.append(version.progress)

        def has_rates():
            output("tensorboard", run.folder, out, "--region=north")
            return {"goodput/tokens_per_s", "link_use/south"} <= curves_in(out / "by-step").keys()

        evaluate(3)
        evaluate(2.5)
        step_until(has_rates, lambda: walker.advance(5))
        for axis, field in (("by-step", "steps"), ("by-token", "tokens")):
            assert len(list((out / axis).iterdir())) == 1
            curves, at = curves_in(out / axis), [getattr(each, field) for each in places]
            assert curves["evaluated/loss"] == [(at[0], 3), (at[1], 2.5)]
            assert curves[f"evaluated/{ODD_NAME}"][0] == (at[0], math.inf)
            assert {value for _, value in curves["sites/loss"] + curves["region_loss/north"]} == {2}
            assert 0 < max(x for _, x in curves["link_use/north"] + curves["link_use/south"]) < 1

        (earlier,) = (out / "by-step").iterdir()
        command = [BIN / "headwater", "tensorboard", run.folder, out, "--follow"]
        with subprocess.Popen(command) as follower:
            try:
                eventually(lambda: not earlier.exists())
                run.crash()
                run.start()
                evaluate(2.25)
                eventually(lambda: len(curves_in(out / "by-step")["evaluated/loss"]) == 3)
            finally:
                follower.kill()
        assert "can't make" in refusal("tensorboard", run.folder, run.folder / "cluster.toml")
