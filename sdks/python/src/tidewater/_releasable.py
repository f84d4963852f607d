"""Stands between a task and its coroutine, since asyncio has no way to take a coroutine from a task."""

import asyncio
from collections.abc import Coroutine, Generator
from typing import Any


class Releasable:
    __slots__ = ("_inner", "close", "send", "throw")

    def __init__(self, inner: Coroutine[Any, Any, Any]) -> None:
        if not asyncio.iscoroutine(inner):
            raise TypeError(f"a coroutine was expected, got {inner!r}")
        self._hold(inner)

    def _hold(self, inner: Coroutine[Any, Any, Any]) -> None:
        self._inner, self.send, self.throw, self.close = inner, inner.send, inner.throw, inner.close

    def release(self) -> None:
        (closed := asyncio.sleep(0)).close()
        self._hold(closed)

    def __await__(self) -> Generator[Any, None, Any]:
        return self._inner.__await__()

    def __getattr__(self, name: str) -> Any:
        return getattr(self._inner, name)
