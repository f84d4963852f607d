"""Waiting for a condition, and calling side by side."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, TypeVar

T = TypeVar("T")


class NotSetUp(Exception):
    """The test did not get as far as the promise."""


def require(holds: T, otherwise: str) -> T:
    if not holds:
        raise NotSetUp(otherwise)
    return holds


def within(seconds: float, condition: Callable[[], T], pause: float = 0.1) -> T:
    """The condition's first true value, or its last."""
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(pause)
    return found


def need(what: str, condition: Callable[[], Any], seconds: float = 60, pause: float = 0.1) -> Any:
    return require(within(seconds, condition, pause), f"waited {seconds} s for {what}")


def each(function: Callable[[Any], T], items: Iterable[Any], at_once: int | None = None) -> list[T]:
    items = list(items)
    with ThreadPoolExecutor(at_once or len(items)) as pool:
        return list(pool.map(function, items))


def steadily(rate: float, count: int, function: Callable[[int], T]) -> list[T]:
    """Calls the function with 0, 1, 2 and so on, at this rate however long each call takes."""
    began, calls = time.monotonic(), []
    with ThreadPoolExecutor(count) as pool:
        for number in range(count):
            time.sleep(max(0, began + number / rate - time.monotonic()))
            calls.append(pool.submit(function, number))
    return [it.result() for it in calls]
