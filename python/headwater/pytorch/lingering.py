"""Looks after a rank that is busy with other things, such as saving, when the others leave."""

import threading
from collections.abc import Callable

LOOK_EVERY_S = 3.0


class Lingering(threading.Thread):
    """Calls `hand_in` when `is_awaited` has held twice in a row, and `lock` is free."""

    def __init__(
        self, lock: "threading.RLock", is_awaited: Callable[[], bool], hand_in: Callable[[], None]
    ) -> None:
        super().__init__(name="headwater-lingering", daemon=True)
        self._lock, self._is_awaited, self._hand_in = lock, is_awaited, hand_in
        self._closed = threading.Event()
        self.start()

    def close(self) -> None:
        self._closed.set()
        self.join()

    def run(self) -> None:
        looks = 0
        while not self._closed.wait(LOOK_EVERY_S):
            if self._lock.acquire(blocking=False):
                try:
                    looks = looks + 1 if self._is_awaited() else 0
                    if looks == 2:
                        self._hand_in()
                finally:
                    self._lock.release()
