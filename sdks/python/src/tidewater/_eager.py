"""Makes tasks that begin in a later turn of the loop, even under `asyncio.eager_task_factory`."""

import asyncio
from collections.abc import Callable, Coroutine
from contextvars import Context
from typing import Any


def create_lazy_task(
    loop: asyncio.AbstractEventLoop, run: Callable[[], Coroutine[Any, Any, None]], context: Context
) -> asyncio.Task[None]:
    """The application's factory still makes the task, since tracing libraries rely on that."""
    if loop.get_task_factory() is None:
        return loop.create_task(run(), context=context)

    async def run_later() -> None:
        if not is_created:
            await asyncio.sleep(0)
        await run()

    is_created = False
    task = loop.create_task(run_later(), context=context)
    is_created = True
    return task
