"""Sites go on in a run that began from a backup."""

from itertools import islice

import numpy as np
import pytest
from backups import ShapedRun, back_up
from command import BIN, objects, output
from headwater import Data, Reader, RefusedError
from hubs import SharingHubs
from local_run import PATIENCE_S, LocalRun, step_until
from readers import credential_of
from tally import Tally


def test_each_sample_is_trained_once_across_a_backup_and_a_later_checkpoint_is_taken(tmp_path):
    data, target = Data("rows", 4000), tmp_path / "backups"
    settings = f"{LocalRun.PREDICTABLE}\ncheckpoint_every = 100"
    with ShapedRun(tmp_path / "first", settings, regions=("east", "north")) as first:
        tally = Tally(first, 4000, name="oslo")
        tally.train(islice(tally.site.batches(data, 4), 100))
        tally.site.leave()
        tally = Tally(first, 4000, name="oslo")
        batches = iter(tally.site.batches(data, 4))
        held = next(batches)  # The backup finds places leased and in a batch.
        saved = back_up(first.folder, target)
        tally.train([held])
        tally.train(islice(batches, 99))
        step_until(lambda: tally.site.version.number > saved.version)
        checkpoint = tally.site.state_dict()

    settings = f"wan_bits = 32\nlan_bits = 32\n{LocalRun.QUICK}"  # The rule comes with the backup.
    shape = {"regions": ("north", "south", "west"), "stripes": 2}
    with ShapedRun(tmp_path / "second", settings, "--from-backup", target, **shape) as second:
        tally = Tally(second, 4000, name="oslo", state=checkpoint)
        assert (tally.site.progress.tokens, tally.site.catch_up()) == (400, 100)
        assert tally.counts.sum() == pytest.approx(400)
        assert len(tally.train(tally.site.batches(data, 4))) == 3600
        tally.site.leave()
        np.testing.assert_allclose(second.exported()["counts"], 1, rtol=1e-4)
        [member] = objects("members", second.folder)
        assert (member["applied_tokens"], member["applied_steps"]) == (4000, 1000)
        [member] = objects("members", second.folder, "--since=2020-01-01")
        assert member["applied_tokens"] == 3600


def test_a_run_from_a_backup_refuses_the_checkpoint_of_an_unrelated_run(tmp_path):
    checkpoints = {}
    for name in ("first", "unrelated"):
        with ShapedRun(tmp_path / name, LocalRun.QUICK) as run:
            tally = Tally(run, 4000, name="oslo")
            tally.train(islice(tally.site.batches(Data(name, 4000), 4), 10))
            tally.site.leave(PATIENCE_S)
            back_up(run.folder, tmp_path / f"{name}-backups")
            checkpoints[name] = Tally(run, 4000, name="oslo").site.state_dict()
    options = ("--from-backup", tmp_path / "first-backups")
    with ShapedRun(tmp_path / "second", LocalRun.QUICK, *options) as second:
        with pytest.raises(RefusedError, match="another run"):
            Tally(second, 4000, name="stray", state=checkpoints["unrelated"])
        tally = Tally(second, 4000, name="oslo", state=checkpoints["first"])
        tally.train(islice(tally.site.batches(Data("first", 4000), 4), 10))
        step_until(lambda: tally.site.version.number > 0)
        checkpoints["second"] = tally.site.state_dict()
        back_up(second.folder, tmp_path / "second-backups")
    # Those of a sibling and of a grandparent are taken.
    old = {key: checkpoints["first"][key] for key in ("version", "digest")}
    for source, states in (
        ("first", [checkpoints["second"]]),
        ("second", [checkpoints["first"]]),
    ):
        options = ("--from-backup", tmp_path / f"{source}-backups")
        with ShapedRun(tmp_path / f"after-{source}", LocalRun.QUICK, *options) as run:
            for at, state in enumerate(states):
                Tally(run, 4000, name=f"site-{at}", state=state)
    options = ("--from-backup", tmp_path / "first-backups")
    with (
        ShapedRun(tmp_path / "last", LocalRun.QUICK, *options) as run,
        pytest.raises(RefusedError, match=r"0\.3\.0 saved .* join without a saved state"),
    ):
        Tally(run, 4000, name="oslo", state={key: checkpoints["unrelated"][key] for key in old})


def test_readers_of_the_old_run_dont_take_the_new_one_for_it(tmp_path):
    with SharingHubs(tmp_path / "old", "beat = 0.2", regions=["north"]) as hubs:
        hubs.begin("north")
        hub = hubs.site_addresses("north")[0], credential_of(hubs)
        reader = Reader(*hub, timeout_s=PATIENCE_S)
        following = reader.follow()
        old = next(following)
        hubs.start("curves", BIN / "headwater", "tensorboard", hubs.folder, tmp_path, "--follow")
        hubs.logs("curves", "more will follow")
        back_up(hubs.folder, tmp_path / "backups")
        hubs.kill("oslo", "north")
        hubs.logs("curves", "trying again")

        new, region = tmp_path / "new", "--region=north"
        kept = ("--from-backup", tmp_path / "backups", "--credentials-from", hubs.folder)
        output("init", new, region, f"--base-port={hubs.port}", *kept)
        output("begin", new, "--offline")
        hubs.start("new", BIN / "headwater", "serve", new, region, "--runtime", new / "runtime")
        with Reader(*hub, timeout_s=PATIENCE_S) as fresh:
            assert next(fresh.follow()).number == 0
        for call in (lambda: old.report({"loss": 9}, PATIENCE_S), reader.hold, following.__next__):
            with pytest.raises(RefusedError, match="now has another run"):
                call()
        assert hubs.processes["curves"].wait(PATIENCE_S) == 1
        assert "now has another run" in hubs.log("curves")
