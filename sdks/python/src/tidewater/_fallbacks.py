"""Notices when a model reads a stored value that it does not know as a fallback, which must not be written back."""

import contextlib
from collections.abc import Iterator
from contextvars import ContextVar
from typing import Any

from ._json import Codec, Json
from ._round_trip import read_stable

_NONSENSE = "\0 no variant"
_REPLACED: ContextVar[list[None] | None] = ContextVar("has an item for each replaced scalar", default=None)

Path = tuple[str | int, ...]


def note_replaced() -> None:
    if (replaced := _REPLACED.get()) is not None:
        replaced.append(None)


def read_row(codec: Codec, stored: Json) -> tuple[object, bool]:
    """Gives a reading, and whether a model has changed a scalar in it."""
    replaced: list[None] = []
    token = _REPLACED.set(replaced)
    try:
        return read_stable(codec, stored) if codec.may_vary else codec.read(stored), bool(replaced)
    finally:
        _REPLACED.reset(token)


def _replaced(before: Json, after: Json, path: Path = ()) -> Iterator[Path]:
    if type(before) is dict and type(after) is dict:
        for name in before.keys() & after.keys():
            yield from _replaced(before[name], after[name], (*path, name))
    elif type(before) is list and type(after) is list:
        for place, (item, other) in enumerate(zip(before, after, strict=False)):
            yield from _replaced(item, other, (*path, place))
    elif before is not None and before != after:
        yield path


def _with_nonsense(value: Any, path: Path) -> Json:
    if not path:
        return _NONSENSE
    copy = value.copy()
    copy[path[0]] = _with_nonsense(value[path[0]], path[1:])
    return copy


def fallback_in(codec: Codec, stored: Json) -> str | None:
    """The path of a stored part that the type reads as it would read any nonsense there."""
    with contextlib.suppress(Exception):
        rewritten = codec.write(codec.read(stored), 0)
        # The items of a list share one probe.
        paths = {tuple(it for it in path if type(it) is str): path for path in _replaced(stored, rewritten)}
        for path in paths.values():
            with contextlib.suppress(Exception):
                if codec.write(codec.read(_with_nonsense(stored, path)), 0) == rewritten:
                    return ".".join(map(str, path))
    return None
