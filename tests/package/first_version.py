"""A newcomer's first run, with only an installed wheel: hubs, a NumPy site and an export."""

import subprocess
import tempfile
import time
from pathlib import Path

import headwater
import numpy as np

with tempfile.TemporaryDirectory() as folder:
    run, exported = Path(folder) / "run", Path(folder) / "model.safetensors"
    command = ["headwater", "init", run, "--region=a", "--region=b", "--region=c"]
    subprocess.run([*command, "--base-port=27400"], check=True, stdout=subprocess.DEVNULL)
    hubs = subprocess.Popen(["headwater", "up", run], stdout=subprocess.DEVNULL)
    try:
        weights = np.zeros(4096, np.float32)
        credentials = run / "credentials/sites/a/site-1.pem"
        with headwater.ArraySite(
            {"w": weights}, "127.0.0.1:27401", credentials=credentials, largest_step=0.001
        ) as site:
            while site.progress.tokens == 0:
                site.before_update()
                weights += 0.001
                site.step(1, arrays={"w": weights}, decay=0)
                time.sleep(0.01)
        subprocess.run(["headwater", "export", run, exported], check=True)
    finally:
        hubs.terminate()
        hubs.wait()
    assert (np.frombuffer(exported.read_bytes()[-weights.nbytes :], np.float32) > 0).all()
