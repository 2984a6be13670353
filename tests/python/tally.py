"""A site whose model counts how often each sample was trained."""

import time

import headwater
import numpy as np


class Tally:
    def __init__(self, run, samples, **options):
        self.counts = np.zeros(samples, np.float32)
        self.site = run.join(headwater.ArraySite, {"counts": self.counts}, **options)
        self.trained = []

    def train(self, batches):
        for batch in batches:
            self.site.before_update()
            np.add.at(self.counts, batch, 1)
            self.site.step(len(batch))
            self.trained += batch
            time.sleep(0.003)
        return self.trained


class StillWaitsError(Exception):
    pass


def after_each_wait(monkeypatch, site, action):
    idle = site._idle
    monkeypatch.setattr(site, "_idle", lambda: (idle(), action()))
