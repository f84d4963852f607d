"""Ends a worker whose event loop is stuck, so that its supervisor can restart it. Its work has gone elsewhere."""

import asyncio
import contextlib
import faulthandler
import os
import threading
from collections.abc import Iterator

_TICKS = 15
# Code that holds the interpreter's lock also stops the watching thread. The timer for that case cannot tell a blocked
# process from a paused one, so it waits longer.
_EXTRA_SECONDS = 15


@contextlib.contextmanager
def exiting_if_blocked(seconds: float) -> Iterator[None]:
    loop, has_turned, is_over = asyncio.get_running_loop(), threading.Event(), threading.Event()

    def watch() -> None:
        # Counting ticks, and not time, spares a process that was paused.
        missed = 0
        while missed < _TICKS:
            faulthandler.dump_traceback_later(seconds + _EXTRA_SECONDS, file=2, exit=True)
            has_turned.clear()
            loop.call_soon_threadsafe(has_turned.set)
            if is_over.wait(seconds / _TICKS):
                return
            missed = 0 if has_turned.is_set() else missed + 1
        try:
            # The stuck code may hold the lock of the log.
            os.write(2, f"this worker is ending, since its code has blocked it for {seconds} s\n".encode())
            faulthandler.dump_traceback(2)
        finally:
            os._exit(1)

    # A forked child would wait at its exit for the timer's thread, which it lacks.
    os.register_at_fork(before=faulthandler.cancel_dump_traceback_later)
    watcher = threading.Thread(target=watch, name="tidewater-watchdog", daemon=True)
    watcher.start()
    try:
        yield
    finally:
        is_over.set()
        watcher.join()
        faulthandler.cancel_dump_traceback_later()
