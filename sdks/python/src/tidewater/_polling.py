"""Busy polling: keeps the event loop from sleeping for a while after each request, if the next is likely by then."""

import asyncio
import os
import time

# Another process that was woken onto this core has real work.
_give_way = getattr(os, "sched_yield", lambda: None)


class Polling:
    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._until: float | None = None
        self._last_request = time.monotonic()
        self._usual_gap = seconds

    def note_request(self, loop: asyncio.AbstractEventLoop) -> None:
        now = time.monotonic()
        self._usual_gap += (min(now - self._last_request, 4 * self._seconds) - self._usual_gap) / 16
        self._last_request = now
        if 2 * self._usual_gap < self._seconds:
            if self._until is None:
                loop.call_soon(self._poll, loop)
            self._until = now + self._seconds

    def _poll(self, loop: asyncio.AbstractEventLoop, before: float | None = None) -> None:
        if self._until is None or time.monotonic() > self._until:
            self._until = None
            return
        if self._until == before:
            _give_way()
        loop.call_soon(self._poll, loop, self._until)
