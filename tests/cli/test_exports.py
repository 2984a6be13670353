"""An export is one whole version, and nothing of another run gets into it or into a new run."""

import fcntl
import json
import os
import resource
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import numpy as np
import pytest
from command import BIN, call, eventually, output, refusal
from headwater_lab.running.ports import reserve_ports
from hubs import Hubs
from known_bug import known_bug
from safetensors import safe_open
from safetensors.numpy import load_file, save_file

FIRST = "first-weights.safetensors"
INDEX = "model.safetensors.index.json"
SHARDED = "--shard-gb=0.000001"


def described(path, value, dtype=np.float32, a=300, **more):
    """A file that gives version 0 with no site. Its last tensor is by far the largest."""
    sizes = {"a": a, **more, "b": 30_000}
    tensors = {name: np.full(size, value, dtype) for name, size in sizes.items()}
    listed = [{"name": name, "buffer": False, "aliases": []} for name in tensors]
    save_file(tensors, path, {"headwater.tensors": json.dumps(listed)})
    return path


@contextmanager
def run_of(root, value, **sizes):
    root.mkdir()
    options = ["--run=same", "--from", described(root / "given", value, **sizes)]
    with Hubs(root, options=options, regions=["north"]) as hubs:
        shutil.copy(hubs.folder / FIRST, hubs.home("north"))
        hubs.serve_all()
        eventually(lambda: hubs.status("north").get("version") == 0)
        yield hubs


def shards_of(folder):
    return json.loads((folder / INDEX).read_text())["weight_map"]


def values_in(folder):
    return {name: load_file(folder / file)[name][0] for name, file in shards_of(folder).items()}


def test_an_export_that_fails_half_way_leaves_the_earlier_one_of_that_number(tmp_path):
    out = tmp_path / "out"
    with run_of(tmp_path / "one", 1) as hubs:
        output("export", hubs.folder, out, SHARDED)
    before = sorted(out.iterdir())
    with run_of(tmp_path / "two", 2) as hubs:
        heedless = ["sh", "-c", 'trap "" XFSZ; exec "$@"', "-"]
        failed = subprocess.run(
            [*heedless, BIN / "headwater", "export", hubs.folder, out, SHARDED],
            preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_FSIZE, (50_000, 50_000)),
            capture_output=True,
            text=True,
        )
        assert failed.returncode == 1
        assert "too large" in failed.stderr
        assert values_in(out) == {"a": 1, "b": 1}
        assert sorted(out.iterdir()) == before

        kept = shutil.copy(out / shards_of(out)["b"], tmp_path / "kept")
        output("export", hubs.folder, out, SHARDED)
    assert values_in(out) == {"a": 2, "b": 2}
    assert len(list(out.iterdir())) == len(before)

    output("init", tmp_path / "whole", "--region=north", "--from", out)
    shutil.copy(kept, out / shards_of(out)["b"])
    assert "different exports" in refusal("init", tmp_path / "mix", "--region=north", "--from", out)


def test_an_export_leaves_a_folder_alone_while_another_writes_there(tmp_path):
    out = tmp_path / "out"
    with run_of(tmp_path / "run", 1) as hubs:
        output("export", hubs.folder, out, SHARDED)
        under_way = out / "model-v1-00001-of-00002.safetensors"
        shutil.copy(out / shards_of(out)["a"], under_way)
        unfinished = out / f"model-v1-{'0' * 16}-00001-of-00002.safetensors"
        unfinished.touch()
        other = os.open(out, os.O_RDONLY)
        fcntl.flock(other, fcntl.LOCK_EX)
        for words in ([out, SHARDED], [out], [out / "model.safetensors"]):
            assert "another export is writing" in refusal("export", hubs.folder, *words)
        assert under_way.exists()
        assert unfinished.exists()
        assert values_in(out) == {"a": 1, "b": 1}
        output("export", hubs.folder, out / "beside.safetensors")
        os.close(other)
        output("export", hubs.folder, out)
    assert {file.name for file in out.iterdir()} == {"model.safetensors", "beside.safetensors"}


def test_an_export_removes_no_shard_that_another_program_wrote(tmp_path):
    out = tmp_path / "out"
    out.mkdir()
    names = [f"model-{kind}-00001-of-00002.safetensors" for kind in ("vision", "v2")]
    for name in names:
        save_file({"a": np.ones(3, np.float32)}, out / name)
    with run_of(tmp_path / "run", 1) as hubs:
        output("export", hubs.folder, out, SHARDED)
        output("export", hubs.folder, out)
    assert {file.name for file in out.iterdir()} == {"model.safetensors", *names}


def test_a_second_from_replaces_nothing(tmp_path):
    run, first = tmp_path / "run", described(tmp_path / "first", 1)
    output("init", run, "--region=north", "--from", first)
    before = [(run / name).read_bytes() for name in (FIRST, "cluster.toml")]
    assert "too late" in refusal("init", run, "--from", described(tmp_path / "other", 7))
    assert [(run / name).read_bytes() for name in (FIRST, "cluster.toml")] == before
    (run / FIRST).unlink()
    output("init", run, "--from", first)
    assert [(run / name).read_bytes() for name in (FIRST, "cluster.toml")] == before


def test_first_weights_that_the_cluster_file_does_not_name_start_no_run(tmp_path):
    output("init", tmp_path / "early", "--region=north")
    described(tmp_path / "early" / FIRST, 7)
    assert FIRST in refusal("begin", tmp_path / "early", "--offline")

    with Hubs(tmp_path, regions=["north"]) as hubs:
        described(hubs.home("north") / FIRST, 7)
        (hubs.folder / "model-files").mkdir(exist_ok=True)
        (hubs.folder / "model-files/config.json").write_text("{}")
        hubs.serve_all()
        eventually(lambda: hubs.status("north").get("voting"))
        site = hubs.site("oslo", "north")
        eventually(lambda: site.poll() is not None or hubs.status("north").get("version"))
        output("export", hubs.folder, f"{tmp_path}/out/")
    assert [file.name for file in (tmp_path / "out").iterdir()] == ["model.safetensors"]
    assert "a" not in load_file(tmp_path / "out/model.safetensors")
    assert f"{FIRST} is not used" in hubs.log("north")


def test_a_hub_that_warns_of_unused_first_weights_does_not_crash(tmp_path):
    """About one start in 200 did. Each of these ends at once, as its disk is a file."""
    run, file = tmp_path / "run", tmp_path / "run" / FIRST
    output("init", run, "--region=north")
    file.touch()
    words = ["serve", run, "--region=north", "--data", file / "data", "--runtime", file / "run"]
    with ThreadPoolExecutor(12) as pool:
        assert set(pool.map(lambda _: call(*words).returncode, range(1000))) == {1}


@pytest.mark.parametrize("again", [False, True], ids=["other-init", "init-again"])
def test_verify_refuses_a_disk_of_an_earlier_run_of_that_name(tmp_path, again):
    def train(hubs):
        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("north")
        hubs.kill(*hubs.processes)
        return hubs.home("north") / "data/north"

    def new_run(name):
        (tmp_path / name).mkdir()
        return Hubs(tmp_path / name, "beat = 0.1", options=["--run=same"], regions=["north"])

    with new_run("earlier") as earlier:
        old = train(earlier).rename(tmp_path / "old")
    if again:
        earlier.start_over()
    with earlier if again else new_run("later") as later:
        disk = train(later)
    out = tmp_path / "out"
    assert "different runs" in refusal("verify", disk, old, "--export", out)
    assert not out.exists()
    output("verify", disk, shutil.copytree(disk, tmp_path / "copy"), "--export", out)
    with safe_open(out, "np") as model:
        assert int(model.metadata()["headwater.version"]) >= 3


@pytest.fixture
def north_is_down(tmp_path):
    """The model's 128 Mbit may cross to north only at 1 Mbit/s, or not at all."""
    given = tmp_path / "given"
    listed = json.dumps([{"name": "w", "buffer": False, "aliases": []}])
    save_file({"w": np.ones(4_000_000, np.float32)}, given, {"headwater.tensors": listed})
    with Hubs(tmp_path, options=["--budget-mbit-s=1", "--from", given]) as hubs:
        hubs.call_roll()
        for region in ("east", "west"):
            shutil.copy(hubs.folder / FIRST, hubs.home(region))
        hubs.serve_all("east", "west")
        eventually(lambda: hubs.status("east").get("version") == 0)
        yield hubs


def export_within_the_budget(hubs, *options):
    began = time.monotonic()
    done = call("export", hubs.home("north"), hubs.root / "out", *options)
    assert done.returncode == 1 or time.monotonic() - began > 100
    return done


def test_an_export_from_another_regions_hub_keeps_to_its_budget(north_is_down, tmp_path):
    assert "With --region" in export_within_the_budget(north_is_down).stderr
    output("export", north_is_down.home("north"), tmp_path / "out", "--region=east", "--local")


def test_an_export_that_names_a_far_region_keeps_to_its_budget(tmp_path):
    with Hubs(tmp_path, "beat = 0.3", regions=["north", "east"]) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north", values=20_000)
        hubs.advance("east")
        output("drain", hubs.folder)
        output("budget", hubs.folder, "--region=east", "--mbit-s=0.5")
        hubs.give("east")
        hubs.logs("east", "has a budget of 0.5 ")
        began = time.monotonic()
        output("export", hubs.home("north"), tmp_path / "out", "--region=east")
        paced_s = 0.9 * 20_000 * 32 / (0.5e6 / 4)
        assert time.monotonic() - began > paced_s
        began = time.monotonic()
        output("export", hubs.folder, tmp_path / "out", "--region=east")
        with known_bug("nothing says where the holder of the operator's folder is"):
            assert time.monotonic() - began > paced_s


@pytest.mark.parametrize(
    ("holder", "file"), [("--operator", "operator.pem"), ("--reader=eve", "readers/eve.pem")]
)
def test_an_operators_or_a_readers_export_keeps_to_the_budget(north_is_down, holder, file):
    folder = north_is_down.folder
    output("issue", folder, holder)
    done = export_within_the_budget(north_is_down, "--credentials", folder / "credentials" / file)
    assert done.returncode == 0 or "With --region" in done.stderr


def test_an_export_from_a_folder_of_no_region_must_name_one(tmp_path):
    """East has no loopback address, and so may be far."""
    run, out = tmp_path / "run", tmp_path / "out"
    port = f"--base-port={reserve_ports(6)[0]}"
    output("init", run, "--region=north", "--region=east=0.0.0.0", port)
    for options in ([], ["--allow-old"], ["--version=1"]):
        assert "with --region" in refusal("export", run, out, *options)
    assert "with --region" not in refusal("export", run, out, "--region=north", "--timeout-s=0.1")


def warnings_of_an_export(root, constants):
    """`constants` are tensors that no file has, each with whether it is marked as a buffer."""
    listed = [{"name": "w", "buffer": False, "aliases": []}]
    for name, buffer in constants.items():
        listed.append({"name": name, "buffer": buffer, "aliases": [], "fingerprint": [0, 1, 1]})
    given = root / "given"
    save_file({"w": np.ones(300, np.float32)}, given, {"headwater.tensors": json.dumps(listed)})
    with Hubs(root, options=["--from", given], regions=["north"]) as hubs:
        shutil.copy(hubs.folder / FIRST, hubs.home("north"))
        hubs.serve_all()
        eventually(lambda: hubs.status("north").get("version") == 0)
        return call("export", hubs.folder, root / "out").stderr


@pytest.mark.parametrize("marked", [False, True])
def test_an_export_says_when_the_tensors_that_it_lacks_may_be_unsaved_buffers(tmp_path, marked):
    """The last release marked none."""
    said = warnings_of_an_export(tmp_path, {"base": False, "inv_freq": marked})
    assert '"base"' in said
    assert ("unsaved buffers" in said) != marked


def test_an_export_does_not_list_an_unsaved_buffer_as_missing(tmp_path):
    assert "it lacks" not in warnings_of_an_export(tmp_path, {"rotary_emb.inv_freq": True})


def bring(hubs, files):
    (hubs.folder / "model-files").mkdir(exist_ok=True)
    for name, text in files.items():
        (hubs.folder / "model-files" / name).write_text(text)


def texts_in(folder):
    return {file.name: file.read_text() for file in folder.iterdir() if "model" not in file.name}


@pytest.mark.parametrize("options", [[], [SHARDED]], ids=["whole", "sharded"])
def test_an_export_into_another_runs_folder_brings_its_own_configuration(tmp_path, options):
    out = tmp_path / "out"
    out.mkdir()
    (out / "scores.json").write_text("the user's")
    runs = [{"config.json": "1", "tokenizer.json": "1"}, {"config.json": "2", "vocab.txt": "2"}, {}]
    for value, files in enumerate(runs):
        with run_of(tmp_path / str(value), value, a=300 if files else 400) as hubs:
            bring(hubs, files)
            output("export", hubs.folder, out, *options)
        assert texts_in(out) == files | {"scores.json": "the user's"}


def test_a_run_that_brings_no_configuration_leaves_that_of_its_model(tmp_path):
    out = tmp_path / "out"
    with run_of(tmp_path / "one", 1) as hubs:
        bring(hubs, {"config.json": "1"})
        output("export", hubs.folder, f"{out}/")
    with run_of(tmp_path / "two", 2) as hubs:
        bring(hubs, {"config.json": "2"})
        for folder, config in {hubs.home("north"): "1", hubs.folder: "2"}.items():
            output("export", folder, out)
            assert texts_in(out) == {"config.json": config}


def test_a_model_with_fewer_layers_is_not_exported_beside_the_deeper_ones_configuration(tmp_path):
    out, saved = tmp_path / "out", tmp_path / "saved"
    saved.mkdir()
    shallow, deep = ({f"h.{layer}.w": 300 for layer in range(depth)} for depth in (2, 4))
    described(saved / "model.safetensors", 1, **deep)
    (saved / "config.json").write_text("deep")
    with run_of(tmp_path / "deep", 1, **deep) as hubs:
        bring(hubs, {"config.json": "deep"})
        output("export", hubs.folder, f"{out}/")
    with run_of(tmp_path / "shallow", 2, **shallow) as hubs:
        output("export", hubs.folder, out)
        assert texts_in(out) == {}
        bring(hubs, {"config.json": "shallow"})
        assert str(saved / "config.json") in refusal("export", hubs.folder, saved)
        # A saved model also has the tensors that are local.
        described(saved / "model.safetensors", 1, **shallow, **{"h.0.local": 300})
        output("export", hubs.folder, saved)
    assert texts_in(saved) == {"config.json": "deep"}


def test_an_edited_configuration_stays_for_its_run_and_stops_another(tmp_path):
    out, config = tmp_path / "out", tmp_path / "out/config.json"
    with run_of(tmp_path / "one", 1) as hubs:
        bring(hubs, {"config.json": "1", "vocab.txt": "1"})
        output("export", hubs.folder, out, SHARDED)
        config.write_text("edited")
        # A hub's folder has no such files.
        for folder in (hubs.home("north"), hubs.folder):
            output("export", folder, out, SHARDED)
            assert texts_in(out) == {"config.json": "edited", "vocab.txt": "1"}
        # `save_pretrained` in place drops the export's metadata.
        described(out / "model.safetensors", 1)
        output("export", hubs.folder, out, SHARDED)
    with run_of(tmp_path / "two", 2) as hubs:
        bring(hubs, {"config.json": "2"})
        assert str(config) in refusal("export", hubs.folder, out, SHARDED)
        assert texts_in(out) == {"config.json": "edited", "vocab.txt": "1"}
        assert values_in(out) == {"a": 1, "b": 1}

        # As `save_pretrained` of another model leaves it.
        described(out / "model.safetensors", 3, a=400)
        assert str(config) in refusal("export", hubs.folder, out)
        assert str(config) in refusal("export", hubs.home("north"), out)
        config.unlink()
        output("export", hubs.folder, out)
    assert config.read_text() == "2"


def test_an_export_needs_far_less_memory_than_the_model(tmp_path):
    values = 40_000_000
    with run_of(tmp_path / "run", 1, a=values) as hubs:
        # A child of the tests' own process would start with that one's peak.
        measure = "import resource as r, subprocess as s, sys; s.run(sys.argv[1:], check=True); "
        measure += "print(r.getrusage(r.RUSAGE_CHILDREN).ru_maxrss)"
        command = [BIN / "headwater", "export", hubs.folder, tmp_path / "out"]
        peak_kib = subprocess.check_output([sys.executable, "-c", measure, *command]).split()[-1]
    assert 1024 * int(peak_kib) < 2 * values
