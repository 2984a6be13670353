"""A user's script in small: each site descends a bowl. Given snapshots, it prints their loss."""

import json
import os
import sys
import time

import headwater
import numpy as np

BOTTOM = np.linspace(1, 2, 1000, dtype=np.float32)

for file in sys.argv[1:]:
    print(json.dumps({"loss": float(np.mean((np.fromfile(file, np.float32) - BOTTOM) ** 2))}))

if not sys.argv[1:]:
    weights = np.zeros_like(BOTTOM)
    with headwater.ArraySite({"weights": weights}, largest_step=1) as site:
        for _ in range(100):
            time.sleep(float(os.environ["HEADWATER_LAB_STEP_MS"]) / 1000)
            site.before_update()
            weights += 0.02 * (BOTTOM - weights)
            site.step(arrays={"weights": weights}, decay=0)
