"""Converts between typed Python values and JSON, by their type hints, and refuses what would not come back the same."""

import dataclasses
import datetime
import decimal
import enum
import json
import math
import types
import typing
import uuid
from collections import abc
from collections.abc import Callable
from typing import Any, TypeAlias

Json: TypeAlias = Any
"""What `json.loads` gives."""

DEEPEST = 100
_TOO_LONG = 10**399
_EXACT_IN_A_FLOAT = 2**53

dumps = json.JSONEncoder(separators=(",", ":"), ensure_ascii=False, allow_nan=False, check_circular=False).encode


class BadValue(ValueError):
    """A value does not fit its type, or JSON would change it."""

    def __init__(self, problem: str) -> None:
        super().__init__(problem)
        self.path: list[str] = []

    def at(self, field: object) -> "BadValue":
        self.path.insert(0, str(field))
        return self

    def __str__(self) -> str:
        return f"at `{'.'.join(self.path)}`: {self.args[0]}" if self.path else str(self.args[0])


class LossyValue(BadValue):
    """Reading a value would drop a filled field or round an integer, so it needs other code."""


@dataclasses.dataclass(slots=True)
class Codec:
    """Both directions make new containers, so that changing a value later changes nothing that was sent or kept."""

    read: Callable[[Json], Any]
    write: Callable[[Any, int], Json]
    """Takes the value, and how many arrays and objects are around it."""
    schema: dict[str, Json]


def _mismatch(expected: str, value: object) -> BadValue:
    return BadValue(f"expected {expected}, and found {type(value).__name__}")


def _deeper(depth: int) -> int:
    if depth >= DEEPEST:
        raise BadValue(f"it nests more than {DEEPEST} deep")
    return depth + 1


def text(value: object, _depth: int = 0) -> str:
    if type(value) is not str:
        raise _mismatch("str", value)
    if not value.isascii():
        try:
            value.encode()
        except UnicodeEncodeError:
            raise BadValue("the text has a lone surrogate") from None
    return value


def _integer(value: object, _depth: int = 0) -> int:
    if type(value) is not int:
        raise _mismatch("int", value)
    if not -_TOO_LONG < value < _TOO_LONG:
        raise BadValue("the integer has 400 digits or more")
    return value


def _float(value: object, _depth: int = 0) -> float:
    if type(value) is float:
        if not math.isfinite(value):
            raise BadValue(f"JSON has no {value}")
        return value
    if type(value) is not int:
        raise _mismatch("float", value)
    if value.bit_length() > 1023 or float(value) != value:
        raise LossyValue("a float would round this integer")
    return float(value)


def _boolean(value: object, _depth: int = 0) -> bool:
    if type(value) is not bool:
        raise _mismatch("bool", value)
    return value


def _null(value: object, _depth: int = 0) -> None:
    if value is not None:
        raise _mismatch("None", value)


_SCALARS: dict[object, tuple[Callable[..., Json], str]] = {
    str: (text, "string"),
    int: (_integer, "integer"),
    float: (_float, "number"),
    bool: (_boolean, "boolean"),
    types.NoneType: (_null, "null"),
}

_AS_TEXT: dict[object, tuple[Callable[[str], object], Callable[[Any], str]]] = {
    datetime.datetime: (datetime.datetime.fromisoformat, datetime.datetime.isoformat),
    datetime.date: (datetime.date.fromisoformat, datetime.date.isoformat),
    decimal.Decimal: (decimal.Decimal, str),
    uuid.UUID: (uuid.UUID, str),
}


def _plain(value: object, depth: int = 0) -> Json:
    """Copies a value that has no type hint. Nothing says how to read it back, so it must be JSON already."""
    if scalar := _SCALARS.get(type(value)):
        return scalar[0](value)
    if type(value) is list:
        depth = _deeper(depth)
        return [_plain(item, depth) for item in value]
    if type(value) is dict:
        depth = _deeper(depth)
        return {text(key): _plain(item, depth) for key, item in value.items()}
    raise BadValue(f"a {type(value).__name__} needs a type hint, or it would come back as something else")


def _checked(codec: Codec) -> Codec:
    """Reads each write back, for types whose own code or ambiguity could change a value."""

    def write(value: object, depth: int) -> Json:
        written = codec.write(value, depth)
        if codec.read(written) != value:
            raise BadValue(f"this {type(value).__name__} would come back as another value")
        return written

    return Codec(codec.read, write, codec.schema)


def _as_text(kind: type) -> Codec:
    parse, show = _AS_TEXT[kind]

    def read(value: Json) -> object:
        try:
            return parse(text(value))
        except (ValueError, ArithmeticError):
            raise _mismatch(f"a {kind.__name__} as text", value) from None

    def write(value: object, _depth: int) -> Json:
        if type(value) is not kind:
            raise _mismatch(kind.__name__, value)
        return show(value)

    return _checked(Codec(read, write, {"type": "string"}))


def _choice(members: abc.Iterable[object]) -> Codec:
    by_value: dict[tuple[type, object], object] = {}
    for member in members:
        written = member.value if isinstance(member, enum.Enum) else member
        if type(written) not in _SCALARS:
            raise TypeError(f"{member!r} has no JSON form")
        by_value[type(written), written] = member
    allowed = [written for _, written in by_value]

    def read(value: Json) -> object:
        if type(value) not in _SCALARS or (type(value), value) not in by_value:
            raise BadValue(f"expected one of {allowed}")
        return by_value[type(value), value]

    def write(value: object, _depth: int) -> Json:
        written = value.value if isinstance(value, enum.Enum) else value
        if type(read(written)) is not type(value):
            raise _mismatch(type(read(written)).__name__, value)
        return written

    return Codec(read, write, {"enum": allowed})


def _sorted(items: list[Json]) -> list[Json]:
    """Gives a set the same order in every process, as replay needs."""
    return sorted(items, key=lambda item: (0, item) if type(item) in (int, float) else (1, dumps(item)))


def _sequence(kind: Any, item: Codec) -> Codec:
    is_set = kind in (set, frozenset)

    def read(value: Json) -> object:
        if type(value) is not list:
            raise _mismatch("a list", value)
        items = list(map(item.read, value))
        try:
            return items if kind is list else kind(items)
        except TypeError as error:
            raise BadValue(f"a set cannot hold this: {error}") from None

    def write(value: Any, depth: int) -> Json:
        if value.__class__ is not kind:
            raise _mismatch(kind.__name__, value)
        depth = _deeper(depth)
        written = [item.write(it, depth) for it in value]
        return _sorted(written) if is_set else written

    return Codec(read, write, {"type": "array", "items": item.schema})


def _tuple(parts: list[Codec]) -> Codec:
    def read(value: Json) -> object:
        if type(value) is not list or len(value) != len(parts):
            raise _mismatch(f"a list of {len(parts)}", value)
        return tuple([part.read(it) for part, it in zip(parts, value, strict=True)])

    def write(value: object, depth: int) -> Json:
        if type(value) is not tuple or len(value) != len(parts):
            raise _mismatch(f"a tuple of {len(parts)}", value)
        depth = _deeper(depth)
        return [part.write(it, depth) for part, it in zip(parts, value, strict=True)]

    schemas = [part.schema for part in parts]
    return Codec(read, write, {"type": "array", "prefixItems": schemas, "minItems": len(parts), "maxItems": len(parts)})


def _mapping(key: Codec, item: Codec) -> Codec:
    has_integer_keys = key.schema.get("type") == "integer"

    def read_key(name: str) -> object:
        if not has_integer_keys:
            return key.read(name)
        # "01" beside "1" would make two keys one.
        if len(name) > 400 or not name.removeprefix("-").isdecimal() or str(int(name)) != name:
            raise BadValue("expected an integer as the key").at(name)
        return int(name)

    def read(value: Json) -> object:
        if type(value) is not dict:
            raise _mismatch("an object", value)
        entries = {read_key(name): item.read(it) for name, it in value.items()}
        if len(entries) < len(value):
            raise LossyValue("two keys would be read as one")
        return entries

    def write(value: object, depth: int) -> Json:
        if type(value) is not dict:
            raise _mismatch("dict", value)
        depth, name_of = _deeper(depth), str if has_integer_keys else text
        return {name_of(key.write(name, depth)): item.write(it, depth) for name, it in value.items()}

    return Codec(read, write, {"type": "object", "additionalProperties": item.schema})


def _optional(inner: Codec) -> Codec:
    return Codec(
        lambda value: None if value is None else inner.read(value),
        lambda value, depth: None if value is None else inner.write(value, depth),
        {"anyOf": [inner.schema, {"type": "null"}]},
    )


def _union(choices: list[Codec]) -> Codec:
    def first(attempt: Callable[[Codec], Json]) -> Json:
        errors = []
        for choice in choices:
            try:
                return attempt(choice)
            except BadValue as error:
                errors.append(error)
        lossy = [error for error in errors if isinstance(error, LossyValue)]
        raise lossy[0] if lossy else BadValue("; or ".join(map(str, errors)))

    return _checked(
        Codec(
            lambda value: first(lambda choice: choice.read(value)),
            lambda value, depth: first(lambda choice: choice.write(value, depth)),
            {"anyOf": [choice.schema for choice in choices]},
        )
    )


def _dropped(kind: type, name: str) -> BadValue:
    return LossyValue(f"{kind.__name__} lacks this field, and would drop it").at(name)


def _retired(kind: type) -> frozenset[str]:
    names = getattr(kind, "retired_fields", ())
    return frozenset([names] if isinstance(names, str) else names)


def _check_kept(before: Json, after: Json, model: object) -> None:
    """Raises if `after`, which `model` wrote, lacks something of `before`, which it read."""
    if type(before) is dict and type(after) is dict:
        for name, item in before.items():
            if name in after:
                try:
                    _check_kept(item, after[name], _part(model, name))
                except BadValue as error:
                    raise error.at(name) from None
            elif item is not None and name not in _retired(type(model)):
                raise _dropped(type(model), name)
    elif type(before) is list and type(after) is list:
        if isinstance(model, set | frozenset):
            return
        if len(before) != len(after):
            raise LossyValue("the list would change its length")
        for index, item in enumerate(before):
            _check_kept(item, after[index], model[index] if isinstance(model, list | tuple) else None)
    elif type(before) is int and abs(before) > _EXACT_IN_A_FLOAT and type(after) is float and before != after:
        raise LossyValue("a float would round this integer")


def _part(model: object, name: str) -> object:
    """The attribute or entry of a pydantic value that is written under this name."""
    if isinstance(model, dict):
        return next((it for key, it in model.items() if str(key) == name), None) if name not in model else model[name]
    for attribute, field in getattr(type(model), "model_fields", {}).items():
        if field.serialization_alias == name:
            return getattr(model, attribute)
    return getattr(model, name, None)


def _sort_sets(written: Json, model: object) -> Json:
    if type(written) is dict:
        return {name: _sort_sets(item, _part(model, name)) for name, item in written.items()}
    if type(written) is list and isinstance(model, set | frozenset):
        return _sorted(written)
    if type(written) is list and isinstance(model, list | tuple) and len(model) == len(written):
        return list(map(_sort_sets, written, model))
    return written


class _Builder:
    def __init__(self, *, keeps_fields: bool) -> None:
        self.keeps_fields = keeps_fields
        self.begun: dict[type, Codec] = {}

    def build(self, hint: Any) -> Codec:
        origin, arguments = typing.get_origin(hint) or hint, typing.get_args(hint)
        if hint is Any or hint is object:
            return Codec(_plain, _plain, {})
        if origin in (typing.Annotated, typing.Required, typing.NotRequired):
            return self.build(arguments[0])
        if scalar := _SCALARS.get(types.NoneType if hint is None else origin):
            return Codec(scalar[0], scalar[0], {"type": scalar[1]})
        if isinstance(hint, typing.NewType):
            return self.build(hint.__supertype__)
        if type(hint).__name__ == "TypeAliasType":
            return self.build(hint.__value__)
        if origin in _AS_TEXT:
            return _as_text(hint)
        if origin is typing.Literal:
            return _choice(arguments)
        if origin in (typing.Union, types.UnionType):
            # An integer would otherwise be read as a float that comes before it.
            others = sorted((it for it in arguments if it is not types.NoneType), key=lambda it: it is float)
            inner = self.build(others[0]) if len(others) == 1 else _union([self.build(it) for it in others])
            return _optional(inner) if len(others) < len(arguments) else inner
        if origin is tuple and arguments and arguments[-1] is not Ellipsis:
            return _tuple([self.build(it) for it in arguments])
        if origin in (list, tuple, set, frozenset):
            return _sequence(origin, self.build(arguments[0] if arguments else Any))
        if origin is dict:
            return _mapping(*(self.build(it) for it in arguments or (str, Any)))
        if isinstance(hint, type):
            if issubclass(hint, enum.Enum):
                return _choice(hint)
            if hasattr(hint, "model_validate_json"):
                return self.model(hint)
            if dataclasses.is_dataclass(hint) or typing.is_typeddict(hint):
                return self.begun.get(hint) or self.record(hint)
        raise TypeError(f"{hint!r} has no JSON form. Use a dataclass, a pydantic model or a type that JSON has")

    def record(self, kind: Any) -> Codec:
        """A dataclass or a TypedDict."""
        is_dict, hints = typing.is_typeddict(kind), typing.get_type_hints(kind)
        if is_dict:
            names, required = list(hints), set(kind.__required_keys__)
        else:
            declared = dataclasses.fields(kind)
            if not all(it.init for it in declared):
                raise TypeError(f"{kind.__name__} has a field with `init=False`, which cannot be read back")
            names = [it.name for it in declared]
            required = {it.name for it in declared if it.default is it.default_factory is dataclasses.MISSING}
        fields: dict[str, Codec] = {}
        retired, keeps_fields = _retired(kind), self.keeps_fields

        def read(value: Json) -> object:
            if type(value) is not dict:
                raise _mismatch(f"an object for {kind.__name__}", value)
            parts = {}
            for name, item in value.items():
                if field := fields.get(name):
                    try:
                        parts[name] = field.read(item)
                    except BadValue as error:
                        raise error.at(name) from None
                elif item is not None and keeps_fields and name not in retired:
                    raise _dropped(kind, name)
            if len(parts) < len(fields):
                for name in required - parts.keys():
                    if name not in nullable:
                        raise BadValue("the field is missing").at(name)
                    parts[name] = None
            try:
                return kind(**parts)
            except Exception as error:
                raise BadValue(f"{kind.__name__} refused it: {error}") from error

        def write(value: Any, depth: int) -> Json:
            # A subclass would come back without its own fields.
            if type(value) is not (dict if is_dict else kind):
                raise _mismatch(kind.__name__, value)
            if is_dict and not required <= value.keys() <= fields.keys():
                raise BadValue(f"{kind.__name__} has the keys {names}, and this has {list(value)}")
            depth, written = _deeper(depth), {}
            try:
                for name in value if is_dict else names:
                    written[name] = fields[name].write(value[name] if is_dict else getattr(value, name), depth)
            except BadValue as error:
                raise error.at(name) from None
            return written

        codec = Codec(read, write, {})
        if hasattr(kind, "__post_init__") and kind.__eq__ is not object.__eq__:
            codec = _checked(codec)
        # A type that holds itself finds this, with a schema that allows anything.
        self.begun[kind] = codec
        fields.update({name: self.build(hints[name]) for name in names})
        nullable = {name for name, field in fields.items() if {"type": "null"} in field.schema.get("anyOf", ())}
        codec.schema = {
            "type": "object",
            "properties": {name: {} for name in sorted(retired)} | {name: it.schema for name, it in fields.items()},
            "required": sorted(required - nullable),
            "additionalProperties": {"type": "null"},
        }
        return codec

    def model(self, kind: Any) -> Codec:
        """A pydantic model, used only through its own methods, so that pydantic is optional."""
        schema = {"$id": f"urn:tidewater:{kind.__name__}"} | kind.model_json_schema()
        has_sets, keeps_fields = "uniqueItems" in dumps(schema), self.keeps_fields

        validate = kind.model_validate_json

        def dump(value: Any) -> Json:
            return value.model_dump(mode="json", by_alias=True, round_trip=True, warnings="error")

        def read(value: Json) -> object:
            try:
                model = validate(dumps(value))
                rewritten = dump(model) if keeps_fields else value
            except Exception as error:
                raise BadValue(str(error)) from error
            if rewritten != value:
                _check_kept(value, rewritten, model)
            return model

        def write(value: object, depth: int) -> Json:
            if value.__class__ is not kind:
                raise _mismatch(kind.__name__, value)
            try:
                written = _plain(dump(value), depth)
                is_same = validate(dumps(written)) == value
            except Exception as error:
                raise BadValue(str(error)) from error
            if not is_same:
                raise BadValue(f"this {kind.__name__} would come back as another value")
            return _sort_sets(written, value) if has_sets else written

        return Codec(read, write, schema)


def codec_of(hint: Any, *, keeps_fields: bool = True) -> Codec:
    """Without `keeps_fields`, unknown fields are ignored. That suits a client, which writes nothing back."""
    return _Builder(keeps_fields=keeps_fields).build(hint)
