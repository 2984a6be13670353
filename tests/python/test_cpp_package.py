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
    assert "[libheadwater.so.0.5]" in needed
    assert 0.7 < float(output.split()[-1]) < 1.1


def test_a_program_may_have_protobuf_files_of_any_usual_name(tmp_path):
    """All of a process's files share one table of names."""
    (tmp_path / "proto").mkdir()
    (tmp_path / "proto/common.proto").write_text('syntax = "proto3"; message Own { int32 a = 1; }')
    (tmp_path / "main.cc").write_text(
        '#include "proto/common.pb.cc"\nint main() { return Own().a(); }'
    )
    library = ROOT / "build/src/package"
    links = ["-Wl,--no-as-needed", f"-L{library}", f"-Wl,-rpath,{library}", "-lheadwater"]
    for command in (
        ["protoc", "--cpp_out=.", "proto/common.proto"],
        ["c++", "-I.", "main.cc", *links, "-lprotobuf"],
        ["./a.out"],
    ):
        subprocess.run(command, cwd=tmp_path, check=True)
