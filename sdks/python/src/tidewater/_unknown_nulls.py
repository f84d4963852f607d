"""Keeps a row's null fields that the code's type lacks, when the code rewrites that row.

A build that has such a field may give it another default, which it would read if the field were left out.
"""

import contextlib
from collections.abc import Container, Iterator
from typing import NamedTuple, TypeAlias

from ._json import BadValue, Codec, Json, LossyValue

_Path: TypeAlias = tuple[str, ...]
"""The fields that lead to a part. Lists are left out."""


class _Shape(NamedTuple):
    path: _Path
    fields: frozenset[str]
    unknown_nulls: frozenset[str]

    def may_become(self, other: "_Shape") -> bool:
        is_alike = self.fields <= other.fields or self.fields >= other.fields
        return self.path == other.path or (is_alike and bool(self.fields) == bool(other.fields))


def with_unknown_nulls(codec: Codec, stored: Json, written: Json, traced: Container[int] = ()) -> Json:
    """Raises `LossyValue` if there is no telling which part of `written` such a null belongs to.

    `traced` has the ids of the objects, on both sides, whose nulls the caller takes care of.
    """
    if not has_null_field(stored):
        return written
    rewrite = _Rewrite(traced)
    try:
        known = codec.write(codec.read(stored), 0)
        if known == stored:
            return written
        restored = rewrite.restore(stored, known, written, ())
    except BadValue:
        return written
    if restored != written and not reads_back_as(codec, restored, written):
        restored = written
    doubtful = {old for old in rewrite.gone if old.unknown_nulls and any(map(old.may_become, rewrite.new))}
    for field in sorted({(*it.path, name) for it in doubtful for name in it.unknown_nulls}):
        if is_lossy(codec, _filled(stored, known, field, doubtful)):
            raise LossyValue(f"the type lacks `{'.'.join(field)}`, which is null in a part that may have been moved")
    return restored


def unpaired_objects(codec: Codec, stored: Json, written: Json) -> list[Json]:
    """The objects of `written` that take the place of none in `stored`."""
    rewrite, known = _Rewrite(()), None
    with contextlib.suppress(BadValue):
        known = None if stored is None else codec.write(codec.read(stored), 0)
    rewrite.restore(stored, known, written, ())
    return rewrite.unpaired


def reads_back_as(codec: Codec, restored: Json, written: Json) -> bool:
    """In a union, a field may change which member is read."""
    try:
        return bool(codec.write(codec.read(restored), 0) == written)
    except BadValue:
        return False


def is_lossy(codec: Codec, value: Json) -> bool:
    """A type that has retired a filled field reads it, and one that knows the field reads or refuses its value."""
    try:
        codec.read(value)
    except BadValue as error:
        return isinstance(error, LossyValue)
    return False


def has_null_field(value: Json) -> bool:
    if type(value) is dict:
        return any(item is None or has_null_field(item) for item in value.values())
    return type(value) is list and any(map(has_null_field, value))


def _shape_of(stored: Json, known: Json, path: _Path) -> _Shape:
    return _Shape(path, frozenset(known), frozenset(name for name in stored.keys() - known if stored[name] is None))


def _shapes_in(stored: Json, known: Json, path: _Path) -> Iterator[tuple[Json, _Shape]]:
    """Each object of `stored`, with its shape. `known` is what the type keeps of `stored`."""
    if type(stored) is type(known) is dict:
        yield stored, _shape_of(stored, known, path)
        for name, item in known.items():
            yield from _shapes_in(stored.get(name), item, (*path, name))
    elif type(stored) is type(known) is list:
        for item, kept in zip(stored, known, strict=False):
            yield from _shapes_in(item, kept, path)


def _filled(stored: Json, known: Json, field: _Path, shapes: set[_Shape], path: _Path = ()) -> Json:
    if type(stored) is type(known) is dict and path == field[:-1]:
        shape = _shape_of(stored, known, path)
        return stored | {field[-1]: 0} if shape in shapes and field[-1] in shape.unknown_nulls else stored
    if type(stored) is type(known) is dict and (name := field[len(path)]) in stored:
        return stored | {name: _filled(stored[name], known.get(name), field, shapes, (*path, name))}
    if type(stored) is type(known) is list:
        return [_filled(item, kept, field, shapes, path) for item, kept in zip(stored, known, strict=False)]
    return stored


class _Rewrite:
    """Pairs the objects of a stored row with those of the new, and notes those that have no partner."""

    def __init__(self, traced: Container[int]) -> None:
        self._traced = traced
        self.unpaired: list[Json] = []
        self.gone: set[_Shape] = set()
        self.new: set[_Shape] = set()

    def restore(self, stored: Json, known: Json, written: Json, path: _Path) -> Json:
        if type(stored) is type(known) is type(written) is dict:
            fields = {
                name: self.restore(stored.get(name), known.get(name), written.get(name), (*path, name))
                for name in written | known
            }
            unknown = {name: None for name, item in stored.items() if item is None and name not in known}
            return unknown | {name: fields[name] for name in written}
        if type(stored) is type(known) is type(written) is list and len(stored) == len(known):
            origins = _origins(stored, known, written)
            for place in set(range(len(known))).difference(origins):
                self.restore(stored[place], known[place], None, path)
            pairs = [(None, None) if origin is None else (stored[origin], known[origin]) for origin in origins]
            return [self.restore(old, kept, item, path) for (old, kept), item in zip(pairs, written, strict=True)]
        self.gone.update(shape for it, shape in _shapes_in(stored, known, path) if id(it) not in self._traced)
        for it, shape in _shapes_in(written, written, path):
            if id(it) not in self._traced:
                self.unpaired.append(it)
                self.new.add(shape)
        return written


def _origins(stored: list[Json], known: list[Json], written: list[Json]) -> list[int | None]:
    """An item is known by its value. A changed one is known by its place, if no other has moved."""
    places: dict[str, list[int]] = {}
    for place in reversed(range(len(known))):
        places.setdefault(repr(known[place]), []).append(place)
    by_value = [found.pop() if (found := places.get(repr(item))) else None for item in written]
    if len(written) != len(known) or None not in by_value:
        return by_value
    changed = [place for place, item in enumerate(written) if item != known[place]]
    has_moved = not {repr(known[it]) for it in changed}.isdisjoint(repr(written[it]) for it in changed)
    # Changed items may have swapped places, which matters only if their nulls differ.
    shapes = [_shapes_in(stored[place], known[place], ()) for place in changed]
    nulls = {frozenset((it.path, it.unknown_nulls) for _, it in inner if it.unknown_nulls) for inner in shapes}
    return by_value if has_moved or len(nulls) > 1 else list(range(len(known)))
