"""As many readers as a sharded evaluator has ranks."""

from contextlib import ExitStack

import numpy as np
from command import output
from headwater import Reader
from local_run import LocalRun
from open_site import OpenSite
from readers import credential_of


def test_a_hub_serves_a_hundred_readers(tmp_path):
    with LocalRun(tmp_path / "run", regions=["north"]) as run, ExitStack() as held:
        run.join(OpenSite, {"w": np.zeros(8, np.float32)})

        def hold(readers, timeout_s):
            for _ in range(readers):
                reader = Reader(run.addresses["north"], credential_of(run), timeout_s=timeout_s)
                held.enter_context(held.enter_context(reader).hold(0))

        hold(50, 120)
        hold(50, 5)
        hold(28, 120)
        output("status", run.folder)
