"""Tells which default factories give another value each time.

A value is read anew by each replay, and by each attempt of an effect. A workflow journals what it has filled in. An
effect cannot, so it waits if the default could be the name of its call.
"""

import asyncio
import contextlib
import datetime
import re
import sys
import threading
from collections.abc import Callable
from contextvars import Context, ContextVar
from typing import NamedTuple, TypeVar

from ._json import Codec, Json

T = TypeVar("T")
Factory = Callable[[], object]


class Unfilled(NamedTuple):
    """A field that has such a factory, and that a JSON object lacks."""

    holder: dict[str, Json]
    name: str
    factory: Factory
    write: Callable[[object, int], Json]


_UNFILLED: ContextVar[list[Unfilled] | None] = ContextVar("unfilled unstable fields", default=None)

_TIME = re.compile(r"\d{4}-\d\d-\d\d([T ][\d:.,]+ ?([A-Z]{1,5}|[+-]\d\d(:?\d\d)?)?)?")

# Two calls in a row may get the same from these.
_CLOCKS = frozenset(
    {"time", "time_ns", "monotonic", "monotonic_ns", "now", "utcnow", "today", "gmtime", "localtime", "strftime"}
)
_DICE = frozenset({"random", "getrandbits", "urandom", "getpid", "gethostname"})


def outside_workflows(code: Callable[[], T]) -> T:
    """For code that calls a factory only to see what it makes. That must not reach a workflow that is running."""
    loop = asyncio._get_running_loop()
    asyncio._set_running_loop(None)
    try:
        return Context().run(code)
    finally:
        asyncio._set_running_loop(loop)


def _probe(factory: Factory) -> tuple[list[object], set[str]]:
    """Gives two values unless the factory raises, and the names of the built-in functions that it has called."""
    called: set[str] = set()
    made: list[object] = []

    def call_twice() -> None:
        sys.setprofile(lambda _, event, function: called.add(function.__name__) if event == "c_call" else None)
        with contextlib.suppress(Exception):
            made.extend([factory(), factory()])
        sys.setprofile(None)

    if sys.getprofile():
        # A thread of its own leaves the application's profiler alone, but would wait for an import that is under way.
        probe = threading.Thread(target=call_twice)
        probe.start()
        probe.join()
        return made, called
    try:
        outside_workflows(call_twice)
    finally:
        sys.setprofile(None)
    return made, called


def is_unstable(factory: Factory) -> bool:
    if factory in (list, dict, set, frozenset, tuple):
        return False
    made, called = _probe(factory)
    differs = bool(made) and type(made[0]).__eq__ is not object.__eq__ and made[0] != made[1]
    return differs or not called.isdisjoint(_CLOCKS | _DICE)


def gives_a_time(factory: Factory) -> bool:
    made, called = _probe(factory)
    if not made or not called.isdisjoint(_DICE):
        return False
    if isinstance(made[0], str):
        return bool(_TIME.fullmatch(made[0]))
    is_number_from_a_clock = isinstance(made[0], int | float) and not called.isdisjoint(_CLOCKS)
    return is_number_from_a_clock or isinstance(made[0], datetime.date | datetime.time)


def has_rules(zone: datetime.tzinfo | None) -> bool:
    return zone is not None and zone.utcoffset(None) is None


def note_unfilled(*fields: Unfilled) -> None:
    if (unfilled := _UNFILLED.get()) is not None:
        unfilled.extend(fields)


def read_noting_unfilled(codec: Codec, value: Json) -> tuple[object, list[Unfilled]]:
    unfilled: list[Unfilled] = []
    token = _UNFILLED.set(unfilled)
    try:
        return codec.read(value), unfilled
    finally:
        _UNFILLED.reset(token)
