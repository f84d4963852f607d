"""Tells which default factories give another value each time.

A value is read anew by each replay, and by each attempt of an effect. So the ingress demands a field with such a
factory, and so does an effect. A workflow journals the value that it has filled in.
"""

import contextlib
import sys
import threading
from collections.abc import Callable
from contextvars import ContextVar

from ._json import BadValue

DEMANDS_UNSTABLE = ContextVar("demands unstable fields", default=False)
UNFILLED: ContextVar[list[str] | None] = ContextVar("unfilled unstable fields", default=None)

# Two calls in a row may get the same from these.
_CLOCKS_AND_DICE = frozenset(
    {"time", "time_ns", "monotonic", "monotonic_ns", "now", "utcnow", "today", "gmtime", "localtime", "strftime"}
    | {"random", "getrandbits", "urandom", "getpid", "gethostname"}
)


def is_unstable(factory: Callable[[], object]) -> bool:
    if factory in (list, dict, set, frozenset, tuple):
        return False
    called: set[str] = set()
    made: list[object] = []

    def call_twice() -> None:
        sys.setprofile(lambda _, event, function: called.add(function.__name__) if event == "c_call" else None)
        with contextlib.suppress(Exception):
            made.extend([factory(), factory()])
        sys.setprofile(None)

    # A thread of its own leaves the application's profiler alone.
    probe = threading.Thread(target=call_twice)
    probe.start()
    probe.join()
    differs = bool(made) and type(made[0]).__eq__ is not object.__eq__ and made[0] != made[1]
    return differs or not called.isdisjoint(_CLOCKS_AND_DICE)


def note_unfilled(name: str) -> None:
    """Is called for each missing field that has such a factory."""
    if DEMANDS_UNSTABLE.get():
        raise BadValue("the field is missing, and its default would differ at each reading").at(name)
    if (unfilled := UNFILLED.get()) is not None:
        unfilled.append(name)
