"""P9 through the C++ library, on real hubs."""

import collections
import contextlib
import subprocess

from local_run import PATIENCE_S, ROOT, LocalRun, step_until

SAMPLES = 4001


def applied_samples(log):
    lines = collections.defaultdict(list)
    for kind, *numbers in map(str.split, log.read_text().splitlines()):
        lines[kind].append([int(number) for number in numbers])
    applied = {update for first, last in lines["applied"] for update in range(first, last + 1)}
    for update, first, last in lines["update"]:
        if update in applied:
            for step in lines["step"][first - 1 : last]:
                yield from step


def test_a_pass_has_each_sample_once_though_all_hubs_crash(tmp_path):
    logs = {tmp_path / name: name[:-1] for name in ("north1", "north2", "south1")}
    with LocalRun(tmp_path / "run", LocalRun.PREDICTABLE) as run, contextlib.ExitStack() as stack:
        sites = []
        for log, region in logs.items():
            words = [*run.options(region, log.name).values(), log.name, str(SAMPLES)]
            output = stack.enter_context(log.open("w"))
            sites.append(
                subprocess.Popen([ROOT / "build/test-bin/marking-site", *words], stdout=output)
            )
            stack.callback(sites[-1].kill)
        step_until(lambda: all(log.read_text().count("applied") > 3 for log in logs))
        run.crash()
        run.start()
        assert [site.wait(PATIENCE_S) for site in sites] == [0, 0, 0]
        marks = run.exported()["marks"]
    assert sorted(index for log in logs for index in applied_samples(log)) == list(range(SAMPLES))
    assert marks.min() > 0
