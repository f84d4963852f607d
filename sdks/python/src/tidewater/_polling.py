"""Busy polling: keeps the event loop from sleeping for a while after each request."""

import asyncio
import os
import time

# Another process that was woken onto this core has real work.
_give_way = getattr(os, "sched_yield", lambda: None)


class Polling:
    def __init__(self, seconds: float) -> None:
        self._seconds = seconds
        self._until: float | None = None

    def extend(self, loop: asyncio.AbstractEventLoop) -> None:
        if self._until is None:
            loop.call_soon(self._poll, loop)
        self._until = time.monotonic() + self._seconds

    def _poll(self, loop: asyncio.AbstractEventLoop, before: float | None = None) -> None:
        if self._until is None or time.monotonic() > self._until:
            self._until = None
            return
        if self._until == before:
            _give_way()
        loop.call_soon(self._poll, loop, self._until)
