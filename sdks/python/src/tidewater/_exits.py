"""Keeps a `sys.exit` in a task of a step or a call from ending the worker.

asyncio stores a task's `SystemExit` for its awaiters, as it does any exception, but also raises it out of the loop.
"""

import asyncio
import contextlib
import threading
import traceback
from collections.abc import Coroutine, Iterator
from contextvars import ContextVar
from typing import Any

IS_REQUEST = ContextVar("is in a request", default=False)


def run_past_exits(loop: asyncio.AbstractEventLoop, main: Coroutine[Any, Any, object]) -> None:
    task = loop.create_task(main)
    while True:
        try:
            loop.run_until_complete(task)
        except SystemExit as error:
            if not _is_from_request(error):
                raise
        else:
            return


def _is_from_request(error: SystemExit) -> bool:
    frames = (frame for frame, _ in traceback.walk_tb(error.__traceback__))
    handle = next((it.f_locals["self"] for it in frames if it.f_code is asyncio.Handle._run.__code__), None)
    return handle is not None and bool(handle._context.get(IS_REQUEST))


@contextlib.contextmanager
def loop_on_a_thread() -> Iterator[asyncio.AbstractEventLoop]:
    runner, done = asyncio.Runner(loop_factory=asyncio.new_event_loop), asyncio.Event()
    loop = runner.get_loop()

    def run() -> None:
        with runner:
            run_past_exits(loop, done.wait())

    thread = threading.Thread(target=run, name="tidewater-worker", daemon=True)
    thread.start()
    try:
        yield loop
    finally:
        loop.call_soon_threadsafe(done.set)
        thread.join()
