"""Checks that a value reads back as it was written, and that two readings of it agree."""

import asyncio
import contextlib
import dataclasses
import datetime
import types
import typing
from collections import defaultdict
from collections.abc import Callable
from functools import partial
from typing import Any

from ._defaults import Factory, Unfilled, gives_a_time, has_rules, read_noting_unfilled
from ._json import BadValue, Codec, Json, LossyValue


def _is_checked() -> bool:
    """False in a workflow whose journal has passed such a value, since its replay must do the same."""
    patch = getattr(asyncio._get_running_loop(), "patch", None)
    return patch is None or patch("tidewater.values", is_required=False)


def read_stable(codec: Codec, value: Json, *, fills_times: bool = False) -> object:
    """Refuses a value that its type would fill in differently at the next reading, but perhaps for the time."""
    first, unfilled = read_noting_unfilled(codec, value)
    for _, name, factory, _ in unfilled:
        if not (fills_times and gives_a_time(factory)):
            raise LossyValue(f"`{name}` is missing, and its default would differ at each reading")
    if not unfilled and first != (second := codec.read(value)) and codec.write(first, 0) != codec.write(second, 0):
        try:
            _compare(first, second, "is missing, and its default would differ at each reading")
        except BadValue as error:
            raise LossyValue(str(error)) from error
    return first


def read_and_fill(codec: Codec, value: Json) -> tuple[object, list[Json]]:
    """Gives a reading, and if the next could differ, a list with the JSON from which this one can be had again."""
    first, unfilled = read_noting_unfilled(codec, value)
    # A type may be good only for reading, or have an equality that raises.
    with contextlib.suppress(Exception):
        if unfilled or (first != (second := codec.read(value)) and codec.write(first, 0) != codec.write(second, 0)):
            filled = codec.write(first, 0)
            _compare(first, codec.read(filled), "would be replayed as another value")
            return first, [filled]
    # Where another field does not come back as it was read, as a secret does not, only the defaults are added.
    with contextlib.suppress(Exception):
        if added := [it for it in unfilled if not cannot_be_journaled(it.factory, it.write)]:
            filled = _with_defaults(value, added)
            return read_filled(codec, value, filled), [filled]
    return first, []


def _with_defaults(value: Json, unfilled: list[Unfilled]) -> Json:
    defaults: defaultdict[int, dict[str, Json]] = defaultdict(dict)
    for holder, name, factory, write in unfilled:
        defaults[id(holder)][name] = write(factory(), 0)

    def filled(part: Json) -> Json:
        if type(part) is dict:
            return {name: filled(item) for name, item in part.items()} | defaults.get(id(part), {})
        return list(map(filled, part)) if type(part) is list else part

    return filled(value)


def cannot_be_journaled(factory: Factory, write: Callable[[object, int], Json] | None = None) -> bool:
    """Whether JSON would lose what an unstable factory makes. The ingress demands such a field."""
    try:
        made = factory()
        if write:
            write(made, 0)
    except Exception:
        return True
    return _has_zone_or_secret(made)


def _has_zone_or_secret(value: object) -> bool:
    if isinstance(value, datetime.datetime | datetime.time):
        return has_rules(value.tzinfo)
    return hasattr(value, "get_secret_value") or any(map(_has_zone_or_secret, (_parts_of(value) or {}).values()))


def read_filled(codec: Codec, value: Json, filled: Json) -> object:
    """Repeats the reading of `value` that `read_and_fill` gave with `filled`."""
    reading = codec.read(filled)
    # A later build may demand a field that was filled in.
    with contextlib.suppress(BadValue):
        _unset_like(codec.read(value), reading)
    return reading


def _unset_like(original: Any, reading: Any) -> None:
    """A model counts every field of its JSON as set, and code may apply only those that the sender has set."""
    if type(original) is not type(reading) or original is reading:
        return
    if hasattr(reading, "model_validate_json"):
        reading.model_fields_set.clear()
        reading.model_fields_set.update(original.model_fields_set)
    originals = _parts_of(original) or {}
    for name, part in (_parts_of(reading) or {}).items():
        _unset_like(originals.get(name), part)


def with_round_trips(codec: Codec, *, may_vary: bool, omits_unset: bool) -> Codec:
    if omits_unset:
        # pydantic is optional.
        from ._unset_nulls import without_unset_nulls

    def reads_back(value: object, written: Json) -> bool:
        with contextlib.suppress(BadValue):
            _compare(value, codec.read(written), "")
            return True
        return False

    def write(value: object, depth: int) -> Json:
        written = codec.write(value, depth)
        if omits_unset and (shorter := without_unset_nulls(written, value, partial(reads_back, value))) is not written:
            return shorter
        try:
            back = codec.read(written)
        except BadValue as error:
            raise BadValue(f"this {type(value).__name__} could not be read back: {error}") from error
        _demand_same(value, back, "would come back as another value")
        return written

    return Codec(codec.read, write, codec.schema, may_vary=may_vary)


def _demand_same(one: object, other: object, problem: str) -> None:
    try:
        _compare(one, other, problem)
    except BadValue:
        if _is_checked():
            raise


def _compare(one: Any, other: Any, problem: str, *, is_class_open: bool = True) -> None:
    """`==` overlooks types and time zones, and a class may have none."""
    if one is other:
        return
    kind = type(one)
    if kind is not type(other):
        is_same = (not is_class_open or (kind is int and type(other) is float)) and one == other
    elif (parts := _parts_of(one)) is not None:
        others, fields = _parts_of(other) or {}, getattr(kind, "model_fields", {})
        if is_same := parts.keys() == others.keys():
            for name, part in parts.items():
                field = fields.get(name)
                try:
                    is_open = _leaves_class_open(field.annotation) if field else is_class_open
                    _compare(part, others[name], problem, is_class_open=is_open)
                except BadValue as error:
                    raise error.at(name) from None
            if isinstance(one, dict):
                _compare(set(one), set(other), problem, is_class_open=is_class_open)
    elif isinstance(one, datetime.datetime | datetime.time) and has_rules(one.tzinfo) and one.tzinfo != other.tzinfo:
        raise BadValue(f"the time zone {one.tzinfo} would come back as a fixed offset. Keep UTC, and the zone's name")
    else:
        is_same = one == other
    if not is_same:
        raise BadValue(f"this {kind.__name__} {problem}")


def _leaves_class_open(hint: object) -> bool:
    """pydantic validates no default, so a model may hold an equal value of another class than its hint asks for."""
    members = [it for it in typing.get_args(hint) if it is not types.NoneType]
    is_union = typing.get_origin(hint) in (typing.Union, types.UnionType) and len(members) > 1
    return hint is Any or hint is object or is_union or any(map(_leaves_class_open, members))


def _parts_of(value: Any) -> dict[Any, Any] | None:
    if isinstance(value, dict):
        return value
    if isinstance(value, list | tuple):
        return dict(enumerate(value))
    if isinstance(value, set | frozenset):
        return {member: member for member in value}
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if hasattr(value, "model_validate_json"):
        fields = {name: value.__dict__.get(name) for name in type(value).model_fields}
        return fields | (value.model_extra or {}) | (value.__pydantic_private__ or {})
    return None
