"""Converts pydantic models. This module is imported only for one, so that pydantic is optional."""

import contextlib
import dataclasses
import functools
from collections import defaultdict, deque
from collections.abc import Iterator
from decimal import Decimal
from typing import Any

import pydantic
import pydantic_core
from pydantic.json_schema import GenerateJsonSchema

from ._defaults import Factory, Unfilled, is_unstable, note_unfilled
from ._fallbacks import note_replaced
from ._field_defaults import is_spelled_out
from ._json import (
    OVERLOOKS_FORBID,
    BadValue,
    Codec,
    Json,
    LossyValue,
    dropped,
    dumps,
    is_refusal,
    mismatch,
    plain,
    retired_in,
    sort_set,
)
from ._round_trip import cannot_be_journaled

_EXACT_IN_A_FLOAT = 2**53


class _Schemas(GenerateJsonSchema):
    def field_is_required(self, field: Any, total: bool) -> bool:
        factory = field["schema"].get("default_factory")
        if not factory or not is_unstable(factory):
            return super().field_is_required(field, total)
        return bool(field.get("serialization_exclude")) or cannot_be_journaled(factory)

    def model_schema(self, schema: Any) -> dict[str, Json]:
        return _without_computed_defaults(super().model_schema(schema), schema["cls"])

    def dataclass_schema(self, schema: Any) -> dict[str, Json]:
        return _without_computed_defaults(super().dataclass_schema(schema), schema["cls"])


def _write_default(value: object, depth: int) -> Json:
    return plain(pydantic_core.to_jsonable_python(value, fallback=str), depth)


def _without_computed_defaults(described: dict[str, Json], kind: Any) -> dict[str, Json]:
    """Every process of one build must have the same manifest. An enum's member is known only before it is written."""
    fixed = {name for it in fields_of(kind).values() if is_spelled_out(it.default, kind) for name in it.read_as}
    for name, field in described.get("properties", {}).items():
        if isinstance(field, dict) and name not in fixed and not is_spelled_out(field.get("default"), kind):
            del field["default"]
    return described


def model_codec(kind: Any, *, keeps_fields: bool) -> Codec:
    schema = {"$id": f"urn:tidewater:{kind.__name__}"} | kind.model_json_schema(schema_generator=_Schemas)

    def dump(value: Any) -> Json:
        return value.model_dump(mode="json", by_alias=True, round_trip=True, warnings="error")

    def read(value: Json) -> object:
        try:
            model = _validate(kind, value)
            rewritten = dump(model) if keeps_fields else value
        except Exception as error:
            raise BadValue(str(error), is_certain=is_refusal(error)) from error
        _check_kept(value, rewritten, model)
        return model

    def write(value: object, depth: int) -> Json:
        if value.__class__ is not kind:
            raise mismatch(kind.__name__, value)
        try:
            written = plain(dump(value), depth)
        except Exception as error:
            raise BadValue(str(error)) from error
        return _with_sorted_sets(written, value)

    return Codec(read, write, schema)


def _validate(kind: Any, value: Json) -> object:
    """Overlooks `extra="forbid"`, so that an unknown field is judged as it is in any other model."""
    try:
        return kind.model_validate_json(dumps(value))
    except pydantic.ValidationError as error:
        kinds = {it["type"] for it in error.errors()}
        if not OVERLOOKS_FORBID.get() or kinds.isdisjoint(["extra_forbidden", "unexpected_keyword_argument"]):
            raise
    return kind.model_validate_json(dumps(value), extra="ignore")


@dataclasses.dataclass(frozen=True)
class _Field:
    attribute: str
    read_as: tuple[str, ...]
    default: object
    unstable_factory: Factory | None


@functools.cache
def fields_of(kind: Any) -> dict[str, _Field]:
    """The fields of a model or a dataclass, by the names that they are written under."""
    fields = {}
    declared = getattr(kind, "__pydantic_fields__", None) or getattr(kind, "model_fields", None)
    for attribute, field in (declared or getattr(kind, "__dataclass_fields__", {})).items():
        alias = getattr(field, "validation_alias", None)
        read_as = tuple(name for name in getattr(alias, "choices", [alias]) if isinstance(name, str))
        factory = field.default_factory
        unstable_factory = factory if callable(factory) and is_unstable(factory) else None
        written_as = getattr(field, "serialization_alias", None) or attribute
        fields[written_as] = _Field(attribute, (*read_as, attribute), field.default, unstable_factory)
    return fields


def unwrapped(model: Any) -> Any:
    return unwrapped(model.root) if isinstance(model, pydantic.RootModel) else model


def parts_of(model: Any, written: list[Json] | dict[str, Json]) -> list[Any]:
    """What each item or field of `written` was made from, in order, as far as that is known."""
    if isinstance(model, dict | list | tuple | set | frozenset | deque) and len(model) == len(written):
        return list(model.values() if isinstance(model, dict) else model)
    if type(written) is list:
        return [None] * len(written)
    fields = fields_of(model.__class__)
    return [getattr(model, fields[name].attribute if name in fields else name, None) for name in written]


def _check_kept(before: Json, after: Json, model: Any) -> None:
    """Raises if `after`, which `model` wrote, lacks something of `before`, which it read."""
    if before == after:
        return
    model = unwrapped(model)
    if type(before) is dict and type(after) is dict:
        _check_fields(before, after, model)
    elif type(before) is list and type(after) is list:
        is_set, parts = isinstance(model, set | frozenset), parts_of(model, after)
        if is_set and not after:
            return
        if len(before) != len(after) and not is_set:
            raise LossyValue("the list would change its length")
        for item, index in zip(before, _likeliest(before, after) if is_set else range(len(after)), strict=True):
            _check_kept(item, after[index], parts[index])
    elif type(before) is int and abs(before) > _EXACT_IN_A_FLOAT and type(after) is float:
        raise LossyValue("a float would round this integer")
    elif type(before) is str and type(after) is float and _is_rounded(before, after):
        raise LossyValue("a float would round this decimal")
    elif before is not None:
        note_replaced()


def _is_rounded(text: str, number: float) -> bool:
    with contextlib.suppress(ValueError, ArithmeticError):
        return float(text) == number and Decimal(text) != Decimal(repr(number))
    return False


def _check_fields(before: dict[str, Json], after: dict[str, Json], model: Any) -> None:
    renamed, parts = {}, dict(zip(after, parts_of(model, after), strict=True))
    for name, field in fields_of(model.__class__).items():
        given = next((it for it in field.read_as if it in before), None)
        if field.attribute in getattr(model, "model_fields_set", [field.attribute] if given else []):
            renamed[given] = name
        elif field.unstable_factory:
            note_unfilled(Unfilled(before, field.read_as[0], field.unstable_factory, _write_default))
    for name, item in before.items():
        if (kept := name if name in after else renamed.get(name, name)) in after:
            try:
                _check_kept(item, after[kept], parts[kept])
            except BadValue as error:
                raise error.at(name) from None
        elif item is not None and name not in retired_in(type(model)):
            raise dropped(type(model), name)


def _likeliest(items: list[Json], members: list[Json]) -> Iterator[int]:
    """For each item of a stored set, the place of the member that is most like it."""
    holders: defaultdict[object, list[int]] = defaultdict(list)
    traits = [_traits(member) for member in members]
    for place, own in enumerate(traits):
        for trait in own:
            holders[trait].append(place)
    for sought in map(_traits, items):
        candidates = min((holders[trait] for trait in sought if trait in holders), key=len, default=[0])
        yield min(candidates, key=lambda place: len(traits[place] ^ sought))


def _traits(value: Json, path: tuple[str, ...] = ()) -> frozenset[object]:
    """The scalars and the subtrees of a value, by their paths. Nulls and the order of lists do not count."""
    if type(value) is dict:
        parts = [_traits(item, (*path, name)) for name, item in value.items() if item is not None]
    elif type(value) is list:
        parts = [_traits(len(value), path), *(_traits(item, (*path, "")) for item in value)]
    else:
        return frozenset([(path, value)])
    return frozenset([frozenset(parts)]).union(*parts)


def _with_sorted_sets(written: Json, model: Any) -> Json:
    """Sorts the innermost first."""
    if type(written) not in (list, dict):
        return written
    model = unwrapped(model)
    parts = parts_of(model, written)
    if type(written) is dict:
        return dict(zip(written, map(_with_sorted_sets, written.values(), parts), strict=True))
    items = list(map(_with_sorted_sets, written, parts))
    return sort_set(items) if isinstance(model, set | frozenset) else items
