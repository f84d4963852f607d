"""Streams: items that a workflow, or a call under way, writes for its run's readers without waiting."""

from __future__ import annotations

import functools
from dataclasses import dataclass
from typing import Any, Generic, Literal, TypeVar, overload

from ._json import Codec, Json
from ._service import View

T = TypeVar("T")


class Stream(Generic[T]):
    """Names a stream that each run of a workflow has, with the type of its items."""

    @overload
    def __init__(self, name: str, type: type[T]) -> None: ...
    @overload
    def __init__(self: Stream[Any], name: str, type: object = Any) -> None: ...
    def __init__(self, name: str, type: object = Any) -> None:
        # An item is written and read as a view's value is.
        self._view: View[T] = View(name, type)
        self.name = self._view.name

    @functools.cached_property
    def _schema(self) -> Json:
        return self._view._codec.schema

    @property
    def _codec_for_clients(self) -> Codec:
        return self._view._codec_for_clients


def checked_stream(stream: Stream[T]) -> Stream[T]:
    if not isinstance(stream, Stream):
        raise TypeError(f"{stream!r} is no stream. Declare one as `Stream(name, item_type)`")
    return stream


def emit_message(stream: Stream[T], value: T) -> tuple[Json, ...]:
    """A workflow's command and a call's frame have this one form."""
    return "emit", checked_stream(stream).name, stream._view._codec.write(value, 0)


@dataclass(frozen=True, slots=True)
class StreamEvent(Generic[T]):
    """One durable event of a stream."""

    id: str
    """What to follow the stream `after`, to go on from here."""
    kind: Literal["item", "abort", "gap"]
    """An `abort` voids the items of a call's failed try. A `gap` stands for events that have expired."""
    value: T | None = None
    """Of an item."""
    first: str | None = None
    """Of an abort: the id of that try's first item."""
