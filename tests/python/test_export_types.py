"""An export holds what the hubs hold, as far as its types can."""

import subprocess

import numpy as np
import pytest
from local_run import HEADWATER, PATIENCE_S, LocalRun
from open_site import OpenSite
from safetensors.numpy import load_file, save_file


def test_fp16_never_turns_a_large_value_into_infinity(tmp_path):
    large = np.array([1, 70_000], np.float32)
    save_file({"w": large, "b": large}, tmp_path / "in")
    with LocalRun(tmp_path / "run", start_from=tmp_path / "in", regions=["north"]) as run:
        arrays = {name: np.ones(2, np.float16) for name in "wb"}
        run.join(OpenSite, arrays, buffers=["b"]).close()
        for options in ([], ["--dtype=fp16"]):
            words = [HEADWATER, "export", run.folder, tmp_path / "out", *options]
            done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S)
            assert done.returncode == 1
            assert '"w" has values too large for fp16' in done.stderr
        assert not (tmp_path / "out").exists()
        np.testing.assert_equal(
            load_file(run.export(options=["--dtype=fp32"])), {"w": large, "b": large}
        )


def test_a_buffer_too_large_for_fp16_is_exported_as_fp32(tmp_path):
    large = np.array([1, 70_000], np.float32)
    save_file({"w": np.ones(2, np.float32), "b": large}, tmp_path / "in")
    with LocalRun(tmp_path / "run", start_from=tmp_path / "in", regions=["north"]) as run:
        run.join(OpenSite, {name: np.ones(2, np.float16) for name in "wb"}, buffers=["b"]).close()
        np.testing.assert_equal(load_file(run.export())["b"], large)


@pytest.mark.parametrize("second", [{"a": "f2", "b": "f4"}, {"a": "f2", "b": "f2"}])
def test_a_tensor_that_any_site_trains_in_fp32_is_exported_so(plain_run, second):
    for types in ({"a": "f4", "b": "f2"}, second):
        arrays = {name: np.ones(300, dtype) for name, dtype in types.items()}
        site = plain_run.join(OpenSite, arrays)
        arrays["b"] += 2**-13
        site.step()
        site.leave(PATIENCE_S)
    found = load_file(plain_run.export())
    assert (found["a"].dtype, found["b"].dtype) == ("f4", second["b"])
    np.testing.assert_allclose(found["b"], arrays["b"], atol=2**-16)
