"""JSON's own types, and what every conversion to and from them shares."""

import dataclasses
import json
import math
import types
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, TypeAlias

Json: TypeAlias = Any
"""What `json.loads` gives."""

DEEPEST = 100
_LONGEST_KEY = 1024
_TOO_LONG = 10**308
OVERLOOKS_FORBID = ContextVar("overlooks forbid", default=False)
_TAKES_WHOLE_FLOATS = ContextVar("takes whole floats", default=False)

# `JSONEncoder.encode` would make this anew for each value: compact, with no escapes beyond need and no NaN.
_encode = json.encoder.c_make_encoder(  # type: ignore[attr-defined]
    None, json.JSONEncoder().default, json.encoder.encode_basestring, None, ":", ",", False, False, False
)


def dumps(value: Json) -> str:
    return "".join(_encode(value, 0))


class BadValue(ValueError):
    """A value does not fit its type, or JSON would change it."""

    def __init__(self, problem: str, *, is_certain: bool = True) -> None:
        super().__init__(problem)
        self.path: list[str] = []
        self.is_certain = is_certain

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
    is_unchanged: str = "False"
    """An expression about `{0}`. Where it holds, both directions give that very value, and need not be called."""
    may_vary: bool = False
    """Whether the type runs code that could fill a value in differently at each reading."""
    record: tuple[type, tuple[str, ...]] | None = None
    """For a finished dataclass or TypedDict: the class of its values, and its fields."""


def mismatch(expected: str, value: object) -> BadValue:
    return BadValue(f"expected {expected}, and found {type(value).__name__}")


def deeper(depth: int) -> int:
    if depth >= DEEPEST:
        raise BadValue(f"it nests more than {DEEPEST} deep")
    return depth + 1


def text(value: object, _depth: int = 0) -> str:
    if type(value) is not str:
        raise mismatch("str", value)
    if not value.isascii():
        try:
            value.encode()
        except UnicodeEncodeError:
            raise BadValue("the text has a lone surrogate") from None
    return value


def whole_key(key: str) -> str:
    """The node cuts a longer key short, so two keys could pass for one."""
    if len(key.encode()) > _LONGEST_KEY:
        raise LookupError(f"the step's key is longer than {_LONGEST_KEY} bytes")
    return key


def _integer(value: object, _depth: int = 0) -> int:
    if type(value) is not int:
        if type(value) is float and value.is_integer() and abs(value) < 2**53 and _TAKES_WHOLE_FLOATS.get():
            return int(value)
        raise mismatch("int", value)
    if not -_TOO_LONG < value < _TOO_LONG:
        raise BadValue("the integer has over 308 digits")
    return value


def agree_in(shape: Json, one: Json, other: Json) -> bool:
    """Whether two values are equal, apart from the fields that `shape` lacks."""
    if type(shape) is type(one) is type(other) is dict:
        return one.keys() == other.keys() and all(agree_in(shape[it], one[it], other[it]) for it in shape if it in one)
    if type(shape) is type(one) is type(other) is list and len(shape) == len(one) == len(other):
        return all(map(agree_in, shape, one, other))
    return bool(one == other)


def taking_whole_floats(codec: Codec) -> Codec:
    """For what clients send: JSON Schema, and so the ingress, takes `5.0` for an integer."""
    return with_second_reading(codec, _TAKES_WHOLE_FLOATS)


def with_second_reading(codec: Codec, leniency: ContextVar[bool]) -> Codec:
    """The exact reading comes first, since the leniency could let a union's wrong member fit."""

    def read(value: Json) -> object:
        try:
            return codec.read(value)
        except BadValue:
            pass
        token = leniency.set(True)
        try:
            return codec.read(value)
        finally:
            leniency.reset(token)

    return Codec(read, codec.write, codec.schema, may_vary=codec.may_vary)


def _float(value: object, _depth: int = 0) -> float:
    if type(value) is float:
        if not math.isfinite(value):
            raise BadValue(f"JSON has no {value}")
        return value
    if type(value) is not int:
        raise mismatch("float", value)
    if value.bit_length() > 1023 or float(value) != value:
        raise LossyValue("a float would round this integer")
    return float(value)


def _boolean(value: object, _depth: int = 0) -> bool:
    if type(value) is not bool:
        raise mismatch("bool", value)
    return value


def _null(value: object, _depth: int = 0) -> None:
    if value is not None:
        raise mismatch("None", value)


# Each has its conversion, its type in a schema, and its `Codec.is_unchanged`.
SCALARS: dict[object, tuple[Callable[..., Json], str, str]] = {
    str: (text, "string", "type({0}) is str and {0}.isascii()"),
    int: (_integer, "integer", "type({0}) is int and -2**62 < {0} < 2**62"),
    float: (_float, "number", "type({0}) is float and -1e308 < {0} < 1e308"),
    bool: (_boolean, "boolean", "type({0}) is bool"),
    types.NoneType: (_null, "null", "{0} is None"),
}


def plain(value: object, depth: int = 0) -> Json:
    """Copies a value that has no type hint. Nothing says how to read it back, so it must be JSON already."""
    if scalar := SCALARS.get(type(value)):
        return scalar[0](value)
    if type(value) is list:
        depth = deeper(depth)
        return [plain(item, depth) for item in value]
    if type(value) is dict:
        depth = deeper(depth)
        return {text(key): plain(item, depth) for key, item in value.items()}
    raise BadValue(f"a {type(value).__name__} needs a type hint, or it would come back as something else")


def sort_set(items: list[Json]) -> list[Json]:
    """Gives a set the same order in every process, as replay needs."""
    return sorted(items, key=lambda item: (0, item) if type(item) in (int, float) else (1, dumps(item)))


def dropped(kind: type, name: str) -> BadValue:
    return LossyValue(f"{kind.__name__} lacks this field, and would drop it").at(name)


def is_refusal(error: Exception) -> bool:
    """A type that raises anything else may only lack something here, such as a context variable of its workflow."""
    return isinstance(error, ValueError | AssertionError)


def refused(kind: type, error: Exception) -> BadValue:
    return BadValue(f"{kind.__name__} refused it: {error}", is_certain=is_refusal(error))


def retired_in(kind: type) -> frozenset[str]:
    names = getattr(kind, "retired_fields", ())
    return frozenset([names] if isinstance(names, str) else names)
