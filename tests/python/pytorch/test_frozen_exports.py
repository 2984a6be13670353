"""An export has the run's frozen tensors, or names them."""

import copy
import json
import re
import shutil
import subprocess

import headwater
import pytest
import torch
from local_run import HEADWATER, PATIENCE_S, LocalRun, headwater_command, output_of
from loops import RATE, Climber
from safetensors.torch import load_file, load_model, save_file, save_model
from torch import nn
from transformers import GPTNeoXConfig, GPTNeoXForCausalLM


def join(run, model, **options):
    trained = [each for each in model.parameters() if each.requires_grad]
    return Climber(run, model, torch.optim.SGD(trained, RATE), **options)


def started_from(file):
    return LocalRun(file.with_suffix(".run"), start_from=file, regions=["north"])


def call(*words):
    return subprocess.run([HEADWATER, *words], capture_output=True, text=True, timeout=PATIENCE_S)


def left_out(*words):
    done = call(*words)
    assert done.returncode == 0, done.stderr
    return set(re.findall(r'"(.*?)"', done.stderr))


def assert_same(found, expected):
    assert found.keys() == expected.keys()
    for name, tensor in expected.items():
        assert (found[name].dtype, found[name].shape) == (tensor.dtype, tensor.shape)
        assert torch.equal(found[name].double(), tensor.double())


def half_frozen():
    return nn.Sequential(nn.Linear(8, 8).requires_grad_(False), nn.Linear(8, 8))


@pytest.mark.parametrize("saved_as", ["wte.weight", "head.weight"])
def test_a_frozen_tied_tensor_is_exported_whichever_name_the_file_has(tmp_path, saved_as):
    model = nn.ModuleDict({name: nn.Linear(8, 8, bias=False) for name in ("wte", "mlp", "head")})
    model.head.weight = model.wte.weight.requires_grad_(False)
    whole = model.state_dict()
    save_file({name: whole[name] for name in (saved_as, "mlp.weight")}, tmp_path / "in")
    with started_from(tmp_path / "in") as run:
        expected = {name: tensor.clone() for name, tensor in whole.items()}
        join(run, model)
        assert load_file(run.export()).keys() == {"wte.weight", "mlp.weight"}
        assert_same(load_file(run.export(options=["--repeat-tied"])), expected)


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
def test_a_frozen_tensor_that_the_loader_renames_is_exported(tmp_path, dtype):
    sizes = {"hidden_size": 16, "intermediate_size": 16, "num_attention_heads": 2}
    published = GPTNeoXForCausalLM(GPTNeoXConfig(vocab_size=32, num_hidden_layers=1, **sizes))
    published.save_pretrained(tmp_path / "in")
    model = GPTNeoXForCausalLM.from_pretrained(tmp_path / "in", dtype=dtype)
    model.get_output_embeddings().requires_grad_(False)
    with started_from(tmp_path / "in") as run:
        join(run, model)
        run.export(to=f"{tmp_path}/out/", options=["--dtype=fp32"])
    loaded = GPTNeoXForCausalLM.from_pretrained(tmp_path / "out", dtype=torch.float32)
    assert_same(loaded.state_dict(), published.state_dict())


def test_a_quantized_base_is_exported_bit_for_bit(tmp_path):
    types = [torch.int8, torch.uint8, torch.int16, torch.int32, torch.int64, torch.bool]
    types += [torch.float64, torch.float8_e4m3fn, torch.float8_e5m2]
    model = nn.ParameterDict({"w": torch.ones(8)})
    for index, dtype in enumerate(types):
        # Every pattern of 8 bits that is a finite number.
        values = torch.arange(256, dtype=torch.uint8).view(16, 16)
        is_fp8 = dtype.is_floating_point and dtype.itemsize == 1
        values = values.view(dtype).float().nan_to_num(0, 0, 0) if is_fp8 else values.long() - 100
        model[f"base{index}"] = nn.Parameter(values.to(dtype), requires_grad=False)
    save_model(model, tmp_path / "in")
    with started_from(tmp_path / "in") as run:
        join(run, model)
        assert_same(load_file(run.export(options=["--dtype=fp32"])), load_file(tmp_path / "in"))


def test_an_export_names_each_frozen_tensor_that_it_lacks(tmp_path):
    model, out = half_frozen(), tmp_path / "out"
    model.register_buffer("table", torch.ones(3), persistent=False)
    model.packed = nn.Parameter(torch.ones(4, dtype=torch.int8), requires_grad=False)
    tensors = model.state_dict() | {"packed": torch.zeros(4, dtype=torch.int8)}
    tensors["other"] = tensors.pop("0.bias") * 1.000_01
    save_file(tensors, tmp_path / "in")
    with started_from(tmp_path / "in") as run:
        join(run, model)
        assert left_out("export", run.folder, out) == {"0.bias", "packed"}
        assert load_file(out).keys() == {"0.weight", "1.weight", "1.bias"}
        (run.folder / "first-weights.safetensors").unlink()
        assert left_out("export", run.folder, out) == {"0.weight", "0.bias", "packed"}


def test_an_export_refuses_first_weights_that_came_after_the_run_began(tmp_path):
    model, copies, out = half_frozen(), tmp_path / "operator", tmp_path / "out"
    save_model(model, tmp_path / "own")
    save_model(half_frozen(), tmp_path / "other")
    with LocalRun(tmp_path / "run", regions=["north"]) as run:
        join(run, model)
        for name, status in {"other": 1, "own": 0}.items():
            shutil.copytree(run.folder / "credentials", copies / name / "credentials")
            shutil.copy(run.folder / "cluster.toml", copies / name)
            (copies / name / "permit-to-begin").touch()  # As in a copy from before the beginning.
            assert call("init", copies / name, "--from", tmp_path / name).returncode == 0
            done = call("export", copies / name, out)
            assert (done.returncode, out.exists()) == (status, status == 0)
            assert ("is not this run's model" in done.stderr) == bool(status)
    assert_same(load_file(out), load_file(tmp_path / "own"))


def test_the_disks_and_the_first_weights_give_the_whole_model_unrounded(tmp_path):
    model, out = half_frozen(), tmp_path / "out"
    save_model(model, tmp_path / "in")
    with started_from(tmp_path / "in") as run:
        loop = join(run, model.bfloat16())
        loop.climb(8)
        loop.finish()
        whole = load_file(run.export(options=["--dtype=fp32"]))
    verify = ["verify", run.folder / "data/north", "--export", out]
    assert left_out(*verify) == {"0.weight", "0.bias"}
    first = run.folder / "first-weights.safetensors"
    assert not left_out(*verify, "--dtype=fp32", "--frozen-from", first)
    assert_same(load_file(out), whole)


@pytest.mark.parametrize("dtype", ["bf16", "fp16"])
def test_a_run_from_a_narrow_export_admits_a_site_that_loads_it(tmp_path, dtype):
    model = half_frozen()
    save_model(model, tmp_path / "in")
    with started_from(tmp_path / "in") as run:
        join(run, model)
        narrow = run.export(to=tmp_path / "narrow", options=["--dtype", dtype])
    model = half_frozen()
    load_model(model, narrow)
    with started_from(narrow) as run:
        loop = join(run, model)
        loop.climb(2)
        assert torch.equal(loop.finish()["0.weight"], load_file(narrow)["0.weight"])


STAGES = """
import headwater, torch.distributed as dist
from torch import nn

dist.init_process_group("gloo")
model = nn.ModuleDict({name: nn.Linear(4, 4, bias=False) for name in ("embed", "0", "1")})
model["1"].weight = model["0"].weight
places = {}
if dist.get_rank() == 1:
    model["head"] = model.pop("embed")
    names = {"head": "embed", "0": "2", "1": "3"}
    places = {f"{own}.weight": headwater.Place(name=f"{new}.weight") for own, new in names.items()}
model["head" if places else "embed"].weight.data.fill_(1)
headwater.join(model, places=places).leave()
dist.barrier()
dist.destroy_process_group()
"""


def test_a_run_that_stages_began_has_every_name_of_their_tied_tensors(run, tmp_path):
    (tmp_path / "stages.py").write_text(STAGES)
    launcher = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    output_of(run.python(*launcher, "--nproc-per-node=2", tmp_path / "stages.py"))
    assert load_file(run.export()).keys() == {"embed.weight", "0.weight", "2.weight"}
    found = load_file(run.export(options=["--repeat-tied"]))
    for alias, name in {"head": "embed", "1": "0", "3": "2"}.items():
        assert torch.equal(found.pop(f"{alias}.weight"), found.pop(f"{name}.weight"))
    assert not found


def test_a_run_that_began_without_fingerprints_refuses_other_frozen_weights(tmp_path):
    """The first site stands for one of the first release, which sent none."""

    def assert_refused(region):
        with pytest.raises(headwater.RefusedError, match="differs from the run's"):
            join(run, half_frozen(), region=region).climb(2)

    first = half_frozen()
    same = copy.deepcopy(first)
    with LocalRun(tmp_path / "run", regions=["north", "east", "west"]) as run:
        Climber(run, first, torch.optim.SGD(first[1].parameters(), RATE), local=["0"]).site.leave()
        join(run, first).climb(2)
        assert_refused("north")
        assert_refused("east")
        run.stop()
        run.start()
        assert_refused("west")
        join(run, same, region="west").climb(2)


def test_an_export_names_frozen_tensors_that_version_0_did_not_list(tmp_path):
    model, out = half_frozen(), tmp_path / "out"
    model.register_buffer("table", torch.ones(3), persistent=False)
    with LocalRun(tmp_path / "run", regions=["north"]) as run:
        join(run, model, local=["0", "table"]).site.leave()
        assert left_out("export", run.folder, out) == set()
        loop = join(run, model)
        loop.climb(2)
        loop.site.leave(PATIENCE_S)
        assert left_out("export", run.folder, out) == {"0.weight", "0.bias"}
        run.stop()
        disk = run.folder / "data/north"
        assert left_out("verify", disk, "--export", out) == {"0.weight", "0.bias"}


def test_a_visitor_with_frozen_tensors_does_not_lock_out_a_model_that_has_none(run):
    join(run, nn.Linear(8, 8)).site.leave()
    visitor, other = nn.Linear(8, 8), nn.Linear(8, 8)
    visitor.register_buffer("probe", torch.ones(3), persistent=False)
    other.teacher = nn.Linear(8, 8).requires_grad_(False)
    for model in (visitor, nn.Linear(8, 8), other):
        join(run, model).climb(2)


def test_frozen_weights_are_compared_after_a_site_that_brought_only_some_fingerprints(run):
    same, other = half_frozen(), half_frozen()
    for model in (same, other):
        model.register_buffer("table", torch.ones(3), persistent=False)
    for local in (["0", "table"], ["0"], []):
        own = copy.deepcopy(same)
        loop = Climber(run, own, torch.optim.SGD(own[1].parameters(), RATE), local=local)
        loop.climb(2)
        loop.site.leave(PATIENCE_S)
    with pytest.raises(headwater.RefusedError, match="differs from the run's"):
        join(run, other).climb(2)


def test_a_site_with_other_frozen_weights_sets_none_of_those_that_the_run_lacks(run):
    same, other = half_frozen(), half_frozen()
    for local in (["0"], ["0.bias"]):
        join(run, copy.deepcopy(same), local=local).site.leave(PATIENCE_S)
    with pytest.raises(headwater.RefusedError, match="differs from the run's"):
        join(run, other).climb(2)
    join(run, same).climb(2)


def test_a_site_with_another_unsaved_buffer_may_bring_fingerprints_that_the_run_lacks(run):
    join(run, nn.Linear(8, 8)).site.leave()
    for names in (["rope"], ["rope", "mask"]):
        model = nn.Linear(8, 8)
        for name in names:
            model.register_buffer(name, torch.ones(len(names)), persistent=False)
        join(run, model).climb(2)


def test_thousands_of_late_fingerprints_cross_thin_links_only_a_few_times(tmp_path, caplog):
    """They take 200 kB, which go to the leader and then twice to each other hub."""
    run = LocalRun(tmp_path / "run", regions=["north", "east", "west"])
    file = run.folder / "cluster.toml"
    file.write_text(file.read_text().replace("budget_mbit_s = 10000", "budget_mbit_s = 1"))
    same, other = nn.Linear(8, 8), nn.Linear(8, 8)
    for index in range(3000):
        same.register_buffer(f"table{index}", torch.ones(3), persistent=False)
    other.register_buffer("table999", torch.zeros(3), persistent=False)
    with run:
        join(run, nn.Linear(8, 8)).climb(2)
        join(run, same, region="east").site.leave()
        join(run, other, region="west")
        assert "'table999' differs from the run's" in caplog.text
        hubs = map(json.loads, headwater_command("status", run.folder, "--json").splitlines())
        assert sum(hub["control_bytes_out"] for hub in hubs) < 15 * 200_000


@pytest.mark.parametrize("local_first", [False, True])
def test_sites_with_weight_decay_need_not_all_keep_a_frozen_tensor_local(run, local_first):
    model = half_frozen()
    for is_local in (local_first, not local_first):
        own = copy.deepcopy(model)
        optimizer = torch.optim.SGD(own[1].parameters(), RATE, weight_decay=0.01)
        loop = Climber(run, own, optimizer, local=["0"] if is_local else [])
        loop.climb(4)
        loop.site.leave(PATIENCE_S)
