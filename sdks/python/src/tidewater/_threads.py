"""Runs a blocking call on a thread, and tells whether a call still has code on any thread.

A thread cannot be cancelled. So a call that waits for one, as in `asyncio.to_thread`, has not ended until that has.
"""

import asyncio
import contextlib
import contextvars
import functools
import ipaddress
import socket
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

JOBS: contextvars.ContextVar[set[Future[Any]]] = contextvars.ContextVar("the call's jobs on threads")
"""Those that have not ended."""


def _count(job: Future[Any]) -> Future[Any]:
    if (jobs := JOBS.get(None)) is not None:
        jobs.add(job)
        job.add_done_callback(jobs.discard)
    return job


@functools.cache
def count_jobs_of_pools() -> None:
    """Outside a call, pools do as before."""
    submit: Callable[..., Future[Any]] = ThreadPoolExecutor.submit

    @functools.wraps(submit)
    def counted(pool: ThreadPoolExecutor, /, *arguments: Any, **options: Any) -> Future[Any]:
        return _count(submit(pool, *arguments, **options))

    ThreadPoolExecutor.submit = counted  # type: ignore[method-assign, assignment]


def on_own_thread(function: Callable[..., object], arguments: tuple[object, ...]) -> asyncio.Future[object]:
    """In a pool, a few calls that hang would hold up all others, and the process's exit. The window bounds them."""
    outcome: Future[object] = Future()

    def run() -> None:
        if outcome.set_running_or_notify_cancel():
            try:
                outcome.set_result(function(*arguments))
            except StopIteration as error:
                # asyncio lets no future hold this exception.
                outcome.set_exception(RuntimeError(f"the code raised {error!r}"))
            except BaseException as error:
                outcome.set_exception(error)

    threading.Thread(target=contextvars.copy_context().run, args=[run], name="tidewater-call", daemon=True).start()
    return asyncio.wrap_future(_count(outcome))


async def addresses_of(host: str) -> list[str]:
    """asyncio would look a name up in the loop's default pool, behind all of the application's `to_thread` calls."""
    with contextlib.suppress(ValueError):
        return [str(ipaddress.ip_address(host))]
    found: Any = await on_own_thread(socket.getaddrinfo, (host, None, socket.AF_UNSPEC, socket.SOCK_STREAM))
    return list(dict.fromkeys(it[4][0] for it in found))
