"""Lets ranks wait for one another outside a collective, which has a timeout and under NCCL then crashes.

They count their arrivals in the process group's store, where a rank that is still at work leaves a sign of
life. The wait only delays the next collective. So if the signs stop, that reports the dead rank as usual.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from typing import Any

_ARRIVALS, _BEATS = "embedps/arrivals", "embedps/beats"
_BEAT_S, _SILENCE_S = 1.0, 10.0
_LEAST_PAUSE_S = 0.0005


class Arrivals:
    """Of one process group. Its store may have counts from before a restart."""

    def __init__(self, store: Any, ranks: int) -> None:
        self._store, self._ranks = store, ranks
        # The store's, when all ranks had last arrived.
        self.count = self._read()
        # The store's, when this rank had.
        self.place = self.count
        # A rank may wait within a step, and must then keep nobody waiting, itself included.
        self._is_waiting = False

    def _read(self) -> int:
        return int(self._store.add(_ARRIVALS, 0))

    @contextmanager
    def working(self) -> Iterator[None]:
        """The other ranks go on waiting during the block."""

        def beat() -> None:
            # The rank's own next use of the store reports a failure.
            with suppress(RuntimeError):
                while not has_ended.wait(_BEAT_S):
                    self._store.add(_BEATS, int(not self._is_waiting))

        has_ended = threading.Event()
        (thread := threading.Thread(target=beat, name="embedps-beat", daemon=True)).start()
        try:
            yield
        finally:
            has_ended.set()
            thread.join()

    def wait(self) -> None:
        """Until all ranks have called it, or none is at work."""
        self._is_waiting = True
        try:
            self._wait()
        finally:
            self._is_waiting = False

    def _wait(self) -> None:
        arrived = self.place = self._store.add(_ARRIVALS, 1)
        start = heard = time.monotonic()
        due, beats = self.count + self._ranks, None
        while arrived < due and (now := time.monotonic()) - heard < _SILENCE_S:
            time.sleep(min(_BEAT_S, _LEAST_PAUSE_S + (now - start) / 8))
            if now - heard > _BEAT_S and (latest := self._store.add(_BEATS, 0)) != beats:
                beats, heard = latest, now
            arrived = self._read()
        self.count = due
