"""Makes `asyncio.wait_for` send a workflow's commands in one order on every version of Python.

Python 3.11 runs its argument in a task of its own, and later versions await it directly. Workflows get the later way.
"""

import asyncio
import functools
import types
from collections.abc import Awaitable
from typing import Any

from ._futures import Holder

# The SDK's own patch. A journal without it has the order of the Python that wrote it.
_PATCH = "tidewater.wait-for"

_native = types.FunctionType(asyncio.tasks.wait_for.__code__, vars(asyncio.tasks))


async def _wait_directly(work: Awaitable[object], seconds: float) -> object:
    task = asyncio.current_task()
    assert task
    cancellations = task.cancelling()
    try:
        async with asyncio.timeout(seconds) as limit:
            return await work
    except asyncio.CancelledError as error:
        # Before Python 3.11.3, a timeout in a task that has once been cancelled passes for another cancellation.
        if limit.expired() and task.cancelling() <= cancellations:
            raise TimeoutError from error
        raise


def _choose(work: Awaitable[object], seconds: float | None) -> Any:
    # A task made by `asyncio.Task` can get no result, so it keeps the task that Python 3.11 makes for the work.
    task = asyncio.current_task() if asyncio._get_running_loop() else None
    if isinstance(task, Holder) and seconds is not None and seconds > 0 and task.run.patch(_PATCH, is_required=False):
        return _wait_directly(work, seconds)
    return _native(work, seconds)


async def wait_for(fut: Awaitable[object], timeout: float | None, *, _choose: Any = _choose) -> object:
    return await _choose(fut, timeout)


@functools.cache
def replace_wait_for() -> None:
    """Changes the function in place, since the application may have imported it by name."""
    native = asyncio.tasks.wait_for
    if native.__globals__ is vars(asyncio.tasks):
        native.__kwdefaults__, native.__code__ = wait_for.__kwdefaults__, wait_for.__code__
