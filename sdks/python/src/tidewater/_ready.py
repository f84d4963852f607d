"""Tells whether a step has a callback in the event loop's queue, without a search of that queue for each step."""

import asyncio
import contextvars
from collections import Counter, deque
from typing import Any

STEP: contextvars.ContextVar[object] = contextvars.ContextVar("step")

# Up to this, a search is quicker than keeping a copy.
_SHORT_QUEUE = 16


class ReadySteps:
    """A copy of the queue, with each callback's step. The loop takes from the front, and any thread may append."""

    def __init__(self) -> None:
        self._copy: deque[tuple[asyncio.Handle, object]] = deque()
        self._counts = Counter[object]()
        self._will_clear = False

    def has(self, step: object) -> bool:
        loop = asyncio.get_running_loop()
        ready: Any = getattr(loop, "_ready", ())
        if len(ready) <= _SHORT_QUEUE:
            for handle in tuple(ready):  # noqa: SIM110, since a generator takes twice as long
                if handle._context.get(STEP) is step:
                    return True
            return False
        if not self._will_clear:
            # A socket's callback is queued again in each turn, and would be mistaken for its earlier self.
            self._will_clear = True
            loop.call_soon(self._clear, context=contextvars.Context())
        while self._copy and self._copy[0][0] is not ready[0]:
            self._counts[self._copy.popleft()[1]] -= 1
        for place in range(len(self._copy), len(ready)):
            handle = ready[place]
            owner = handle._context.get(STEP)
            self._copy.append((handle, owner))
            self._counts[owner] += 1
        return self._counts[step] > 0

    def _clear(self) -> None:
        self._copy.clear()
        self._counts.clear()
        self._will_clear = False
