"""`headwater recipe`, and what keeps a recipe: restarts, restores and backups."""

import json

import numpy as np
import pytest
from backups import STORED, ShapedRun, back_up
from command import call, output
from headwater import RefusedError
from local_run import PATIENCE_S, step_until
from open_site import OpenSite

ALL = (
    *("--schedule=0:0", "--schedule=100:1e-3", "--rate=Muon=0.02", "--setting=a.b=c=d"),
    *("--largest-step=0.5", "--step-tokens=1000", "--sample-tokens=10"),
)
DECLARED = {
    "declared": True,
    "first_site": None,
    "rates": {"": 1e-3, "Muon": 0.02},
    "schedule": [[0, 0], [100, 1e-3]],
    "largest_step": 0.5,
    "step_tokens": 1000,
    "sample_tokens": 10,
    "settings": {"a.b": "c=d"},
    "required": ["a.b"],
}


def recipe_of(run, *changes):
    return json.loads(output("recipe", run.folder, "--json", *changes))


def test_a_run_of_an_earlier_release_takes_a_recipe_and_keeps_it_through_everything(
    tmp_path, monkeypatch
):
    monkeypatch.delenv("HEADWATER_LARGEST_STEP")
    model = {"dense": np.zeros((32, 64), np.float32), "statistic": np.zeros(3, np.float32)}
    with ShapedRun(tmp_path / "first", "", "--from-backup", STORED) as run:
        assert "no recipe yet" in output("recipe", run.folder)
        with pytest.raises(RefusedError, match="largest_step=X"):
            run.join(OpenSite, model, buffers=["statistic"])
        site = run.join(OpenSite, model, buffers=["statistic"], largest_step=0.1)
        step_until(lambda: site.version.number > 2, lambda: site.step(1))
        assert recipe_of(run)["largest_step"] == 0.1
        output("pin", run.folder, pinned := site.version.number)
        site.leave(PATIENCE_S)
        assert recipe_of(run, *ALL) == DECLARED
        output("restore", run.folder, pinned, "--rewind")
        run.crash()
        run.start()
        assert recipe_of(run) == DECLARED
        back_up(run.folder, tmp_path / "backups")
    with ShapedRun(tmp_path / "second", "", "--from-backup", tmp_path / "backups") as run:
        run.join(OpenSite, model, buffers=["statistic"]).close()
        assert recipe_of(run) == DECLARED
        changed = recipe_of(run, "--rate=0.5", "--unset=a", "--step-tokens=0")
        lost = {"schedule": [], "settings": {}, "required": [], "step_tokens": None}
        assert changed == DECLARED | lost | {"rates": {"": 0.5}}


def test_bad_input_is_named_and_changes_nothing(run):
    before = recipe_of(run, *ALL)
    for words, error in {
        "--rate=fast": '"fast" where a number',
        "--rate=AdamW=nan": '"nan" where a number',
        "--rate=muon=1": 'is "Muon", and not "muon"',
        "--rate=0": "would stop every site",
        "--schedule=5": '"" where a number',
        "--schedule=5:1 --schedule=5:2": "ascending steps",
        "--largest-step=-1": "positive number",
        "--setting=nameless": "needs a name",
        "--setting=a=\x1b": "printable",
        "--unset=b": 'no setting "b"',
    }.items():
        done = call("recipe", run.folder, *words.split())
        assert done.returncode != 0
        assert error in done.stderr
    assert recipe_of(run) == before
