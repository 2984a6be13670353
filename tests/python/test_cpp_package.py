import subprocess

from local_run import ROOT


def test_the_example_builds_with_find_package_and_trains(run, tmp_path):
    prefix, build = tmp_path / "prefix", tmp_path / "build"
    for command in (
        ["--install", ROOT / "build", "--prefix", prefix],
        ["-S", ROOT / "examples/cpp", "-B", build, f"-DCMAKE_PREFIX_PATH={prefix}"],
        ["--build", build],
    ):
        subprocess.run(["cmake", *command], check=True)
    output = subprocess.check_output([build / "fit", *run.options().values()], text=True)
    # A program of an earlier release must not load this library, whose classes have changed.
    needed = subprocess.check_output(["readelf", "--dynamic", build / "fit"], text=True)
    assert "[libheadwater.so.0.2]" in needed
    assert 0.7 < float(output.split()[-1]) < 1.1
