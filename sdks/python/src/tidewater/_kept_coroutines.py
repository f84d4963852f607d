"""Finds the workflow's own coroutines that its code still holds at a run's end, and that have never begun.

Python tells of such a coroutine only as it frees it. So this searches the variables of the run's frames, breadth first,
and runs none of the application's code.
"""

import asyncio
import gc
import inspect
import itertools
from collections import deque
from collections.abc import Iterable, Iterator
from types import CoroutineType, FrameType, FunctionType, ModuleType, TracebackType
from typing import Any

from ._futures import Task

_MOST_SEARCHED = 2_000
_LIBRARIES = __package__, "asyncio"


def is_own(coroutine: Any) -> bool:
    """A call of the flow's is named as such, and asyncio's coroutines only wait for others."""
    return bool(frame := coroutine.cr_frame) and frame.f_globals.get("__package__") not in _LIBRARIES


def _parts_of(value: Any) -> Iterable[object]:
    kind = type(value)
    if kind is CoroutineType:
        return value.cr_frame, value.cr_await
    if kind is FrameType:
        return value.f_locals.values() if value.f_code.co_flags & inspect.CO_OPTIMIZED else ()
    if kind is TracebackType:
        return value.tb_frame, value.tb_next
    if issubclass(kind, Task):
        return value._exception, *([] if asyncio.Future.done(value) else [value._releasable._inner])
    package = str(getattr(kind, "__module__", "")).partition(".")[0]
    is_library = package in _LIBRARIES and not issubclass(kind, BaseException)
    return () if is_library or issubclass(kind, type | ModuleType | FunctionType) else gc.get_referents(value)


def kept_coroutines(roots: Iterable[object]) -> Iterator[Any]:
    pending, room = deque(roots), _MOST_SEARCHED
    seen: dict[int, object] = {}
    while pending:
        if id(value := pending.popleft()) in seen:
            continue
        seen[id(value)] = value
        if type(value) is CoroutineType and inspect.getcoroutinestate(value) == inspect.CORO_CREATED and is_own(value):
            yield value
        # One large collection must leave room for the variables beside it.
        parts = list(filter(_may_hold_others, itertools.islice(_parts_of(value), room // 4)))
        room -= len(parts)
        pending += parts


def _may_hold_others(value: object) -> bool:
    return gc.is_tracked(value) or type(value) is FrameType


def running_frames(frame: FrameType | None) -> Iterator[FrameType]:
    """The frames of the running task, from this one outwards. Those do not say what they await."""
    while frame and frame.f_code is not asyncio.Handle._run.__code__:
        yield frame
        frame = frame.f_back
