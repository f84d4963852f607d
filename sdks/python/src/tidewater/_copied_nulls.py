"""Keeps the null fields that the code's type lacks, when a step stores an object of its input or of another row.

The very object that was read takes its nulls along, however the code has changed it. So does an equal copy of a part of
the input. A new object that equals one in another row may be its copy or not, so the step waits.
"""

import dataclasses
from collections.abc import Container, Iterator
from typing import Any, NamedTuple

from ._json import Codec, Json, LossyValue
from ._unknown_nulls import has_null_field, is_lossy, reads_back_as, unpaired_objects, with_unknown_nulls

RowName = tuple[str, str | None]

# Each costs a reading of the whole row.
_MOST_TRIED_NULLS = 64


class _Origin(NamedTuple):
    """Where an object was read."""

    reading: object
    """Is kept so that no other object gets its id."""
    row: RowName | None
    """`None` stands for the input."""
    codec: Codec
    whole: Json
    stored: dict[str, Json]
    known: dict[str, Json]
    nulls: list[str]
    verdicts: dict[tuple[str, ...], bool]
    """Is shared by the objects of one value, since each verdict costs a reading of all of it."""

    def lacked_nulls(self) -> list[str]:
        """Leaves out the nulls that the type has retired, or reads under another name."""
        for name in self.nulls:
            if (name, *self.known) not in self.verdicts:
                self.verdicts[name, *self.known] = self._lacks(name)
        return [name for name in self.nulls if self.verdicts[name, *self.known]]

    def _lacks(self, name: str) -> bool:
        self.stored[name] = 0
        try:
            return is_lossy(self.codec, self.whole)
        finally:
            self.stored[name] = None


def _parts(value: Any, written: Json) -> list[Any]:
    """What each item or field of `written` was made from. A set is written in another order, so its are not known."""
    if hasattr(value, "model_validate_json"):
        from ._models import parts_of

        return parts_of(value, written) if type(written) is dict else [None] * len(written)
    if isinstance(value, dict | list | tuple) and len(value) == len(written):
        return list(value.values() if isinstance(value, dict) else value)
    has_fields = dataclasses.is_dataclass(value) and type(written) is dict
    return [getattr(value, name, None) if has_fields else None for name in written]


def _objects_in(value: Any, written: Json, beside: Json) -> Iterator[tuple[object, Json, Json]]:
    """Each object of `written`, with what it was made from, and with what stands in its place in `beside`."""
    while getattr(value, "__pydantic_root_model__", False):
        value = value.root
    if type(written) is type(beside) is dict:
        yield value, written, beside
        for part, (name, item) in zip(_parts(value, written), written.items(), strict=True):
            yield from _objects_in(part, item, beside.get(name))
    elif type(written) is type(beside) is list and len(written) == len(beside):
        for parts in zip(_parts(value, written), written, beside, strict=True):
            yield from _objects_in(*parts)


def _key_of(value: Json) -> object:
    if type(value) is dict:
        return frozenset((name, _key_of(item)) for name, item in value.items())
    return tuple(map(_key_of, value)) if type(value) is list else (type(value), value)


def _with_nulls(value: Json, nulls: dict[int, list[str]]) -> Json:
    """A copy in which the objects with these ids have those nulls."""
    if type(value) is dict:
        return dict.fromkeys(nulls.get(id(value), ())) | {name: _with_nulls(it, nulls) for name, it in value.items()}
    return [_with_nulls(it, nulls) for it in value] if type(value) is list else value


def _with_harmless_nulls(codec: Codec, written: Json, restored: Json, nulls: dict[int, list[str]]) -> Json:
    """The row's type may know one of these fields, and must not cost the others their nulls."""
    harmless: set[str] = set()
    best = written
    for name in sorted({name for names in nulls.values() for name in names})[:_MOST_TRIED_NULLS]:
        allowed = harmless | {name}
        tried = _with_nulls(written, {place: [it for it in names if it in allowed] for place, names in nulls.items()})
        if reads_back_as(codec, tried, written):
            harmless, best = allowed, tried
    # The row's own nulls have been judged already.
    keeps_own = all(kept.keys() - it.keys() <= harmless for _, it, kept in _objects_in(None, written, restored))
    return best if keeps_own else restored


class Origins:
    """The objects of those values that one step has read which have an unknown null."""

    __slots__ = ("_by_id", "_by_value")

    def __init__(self) -> None:
        self._by_id: dict[int, _Origin] = {}
        self._by_value: dict[object, list[_Origin]] = {}

    def note(
        self, row: RowName | None, codec: Codec, whole: Json, reading: object, strays: Container[str] = ()
    ) -> None:
        """`strays` names the nulls that no build has."""
        if not codec.schema or not has_null_field(whole):
            return
        try:
            kept = codec.write(reading, 0)
        except Exception:
            # A type may be good only for reading.
            return
        if kept == whole:
            return
        verdicts: dict[tuple[str, ...], bool] = {}
        for part, known, stored in _objects_in(reading, kept, whole):
            nulls = [name for name, item in stored.items() if item is None and name not in known and name not in strays]
            origin = _Origin(part, row, codec, whole, stored, known, nulls, verdicts)
            if part is not None:
                self._by_id[id(part)] = origin
            if known and nulls:
                self._by_value.setdefault(_key_of(known), []).append(origin)

    def restore(self, row: RowName, codec: Codec, stored: Json, value: object, written: Json) -> Json:
        """`written` is the JSON of `value`. Raises `LossyValue` if there is no telling which nulls an object has."""
        if not codec.schema or not (self._by_id or self._by_value):
            return with_unknown_nulls(codec, stored, written)
        objects = _objects_in(value, written, written)
        origins = {id(it): self._by_id[id(part)] for part, it, _ in objects if id(part) in self._by_id}
        own = {place: it for place, it in origins.items() if it.whole is stored}
        nulls = {place: it.nulls if place in own else it.lacked_nulls() for place, it in origins.items()}
        for it in unpaired_objects(codec, stored, written):
            if id(it) not in origins and (given := self._nulls_of_equals(row, it)):
                nulls[id(it)] = given
        restored = with_unknown_nulls(codec, stored, written, {*nulls, *(id(it.stored) for it in own.values())})
        for _, it, kept in _objects_in(None, written, restored):
            if id(it) not in own:
                nulls[id(it)] = [*nulls.get(id(it), ()), *(name for name in kept if name not in it)]
        copied = _with_nulls(written, nulls)
        if copied == restored or reads_back_as(codec, copied, written):
            return copied
        return _with_harmless_nulls(codec, written, restored, nulls)

    def _nulls_of_equals(self, row: RowName, written: Json) -> list[str]:
        equals = [it for it in self._by_value.get(_key_of(written), ()) if it.row != row]
        for it in equals:
            if it.row and (name := next(iter(it.lacked_nulls()), None)):
                raise LossyValue(
                    f"the type of `{it.row[0]}` lacks `{name}`, which is null in what may have been copied"
                )
        given = [it.lacked_nulls() for it in equals if it.row is None]
        return [name for name in given[0] if all(name in it for it in given)] if given else []
