"""Shares one slice of each turn of the event loop among all replays, so that pings and other work get in between."""

import asyncio
import collections
import time
from collections.abc import Callable

_SLICE_SECONDS = 0.02


class Slices:
    def __init__(self) -> None:
        self._waiting: collections.deque[Callable[[], None]] = collections.deque()
        self._ends_at: float | None = None

    def has_time(self) -> bool:
        """The first call in a turn begins its slice."""
        if self._ends_at is None:
            self._ends_at = time.monotonic() + _SLICE_SECONDS
            asyncio.get_running_loop().call_soon(self._begin_next)
        return time.monotonic() < self._ends_at

    def has_replays(self) -> bool:
        return bool(self._waiting)

    def wait(self, go_on: Callable[[], None]) -> None:
        """For a replay that has just found no time left."""
        self._waiting.append(go_on)

    def _begin_next(self) -> None:
        self._ends_at = None
        while self._waiting and self.has_time():
            self._waiting.popleft()()
