"""For tests that aren't about a NumPy loop's calls."""

import headwater


class OpenSite(headwater.ArraySite):
    """It always has a step open, so whatever the test writes is a part of the next `step`."""

    def __init__(self, arrays, hub=None, **options):
        super().__init__(arrays, hub, **{"merge_early": True} | options)
        self.before_update()

    def step(self, tokens=None, *, decay=0):
        super().step(tokens, arrays=self._arrays, decay=decay)
        self.before_update()
