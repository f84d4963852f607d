"""Converts between typed Python values and JSON, by their type hints, and refuses what would not come back the same."""

import contextlib
import copy
import dataclasses
import datetime
import decimal
import enum
import functools
import types
import typing
import uuid
from collections import abc
from collections.abc import Callable
from typing import Any

from ._defaults import Factory, Unfilled, is_unstable, note_unfilled, outside_workflows, read_noting_unfilled
from ._exact import are_told_apart, is_plain_model, only_stores_its_fields
from ._field_defaults import can_be_changed, described_default
from ._json import (
    OVERLOOKS_FORBID,
    SCALARS,
    BadValue,
    Codec,
    Json,
    LossyValue,
    deeper,
    dropped,
    mismatch,
    plain,
    refused,
    retired_in,
    sort_set,
    text,
    with_second_reading,
)
from ._round_trip import cannot_be_journaled, with_round_trips
from ._short_cuts import by_their_keys, exact_text, finite_float, plain_model, with_short_cut
from ._unrolled import conversions_of_items, scalars_first, unroll

# A schema lists every combination of so many flags, so that the ingress can refuse any other number.
_MOST_LISTED_FLAGS = 8

_AS_TEXT: dict[object, tuple[Callable[[str], object], Callable[[Any], str]]] = {
    datetime.datetime: (datetime.datetime.fromisoformat, datetime.datetime.isoformat),
    datetime.date: (datetime.date.fromisoformat, datetime.date.isoformat),
    decimal.Decimal: (decimal.Decimal, str),
    uuid.UUID: (uuid.UUID, str),
}


def _as_text(kind: type) -> Codec:
    parse, show = _AS_TEXT[kind]

    def read(value: Json) -> object:
        try:
            return parse(text(value))
        except (ValueError, ArithmeticError):
            raise mismatch(f"a {kind.__name__} as text", value) from None

    def write(value: object, _depth: int) -> Json:
        if type(value) is not kind:
            raise mismatch(kind.__name__, value)
        return show(value)

    return Codec(read, write, {"type": "string"})


def _choice(members: abc.Iterable[object]) -> Codec:
    by_value: dict[tuple[type, object], object] = {}
    for member in members:
        written = member.value if isinstance(member, enum.Enum) else member
        if type(written) not in SCALARS:
            raise TypeError(f"{member!r} has no JSON form")
        by_value[type(written), written] = member
    allowed = [written for _, written in by_value]

    def read(value: Json) -> object:
        if type(value) not in SCALARS or (type(value), value) not in by_value:
            raise BadValue(f"expected one of {allowed}")
        return by_value[type(value), value]

    def write(value: object, _depth: int) -> Json:
        written = value.value if isinstance(value, enum.Enum) else value
        if type(read(written)) is not type(value):
            raise mismatch(type(read(written)).__name__, value)
        return written

    return Codec(read, write, {"enum": allowed})


def _flags(kind: type[enum.Flag]) -> Codec:
    def read(value: Json) -> object:
        with contextlib.suppress(ValueError):
            if type(value) is int and isinstance(flags := kind(value), kind) and flags.value == value:
                return flags
        raise BadValue(f"expected a sum of the members of {kind.__name__}")

    def write(value: Any, _depth: int) -> Json:
        if type(value) is not kind:
            raise mismatch(kind.__name__, value)
        return value.value

    if len(kind.__members__) > _MOST_LISTED_FLAGS:
        return Codec(read, write, {"type": "integer"})
    sums = {0}
    for member in kind.__members__.values():
        sums |= {it | member.value for it in sums}
    return Codec(read, write, {"enum": sorted(sums)})


def _sequence(kind: Any, item: Codec) -> Codec:
    is_set, (read_items, write_items) = kind in (set, frozenset), conversions_of_items(item)

    def read(value: Json) -> object:
        if type(value) is not list:
            raise mismatch("a list", value)
        items = read_items(value)
        try:
            return items if kind is list else kind(items)
        except TypeError as error:
            raise BadValue(f"a set cannot hold this: {error}") from None

    def write(value: Any, depth: int) -> Json:
        if value.__class__ is not kind:
            raise mismatch(kind.__name__, value)
        written = write_items(value, deeper(depth))
        return sort_set(written) if is_set else written

    return Codec(read, write, {"type": "array", "items": item.schema})


def _tuple(parts: list[Codec]) -> Codec:
    def read(value: Json) -> object:
        if type(value) is not list or len(value) != len(parts):
            raise mismatch(f"a list of {len(parts)}", value)
        return tuple([part.read(it) for part, it in zip(parts, value, strict=True)])

    def write(value: object, depth: int) -> Json:
        if type(value) is not tuple or len(value) != len(parts):
            raise mismatch(f"a tuple of {len(parts)}", value)
        depth = deeper(depth)
        return [part.write(it, depth) for part, it in zip(parts, value, strict=True)]

    schemas = [part.schema for part in parts]
    return Codec(read, write, {"type": "array", "prefixItems": schemas, "minItems": len(parts), "maxItems": len(parts)})


def _mapping(key: Codec, item: Codec) -> Codec:
    forms = {SCALARS[type(it)][1] for it in key.schema.get("enum", ())} or {key.schema.get("type", "string")}
    has_integer_keys = forms == {"integer"}
    if not has_integer_keys and "string" not in forms:
        raise TypeError("the keys of a dict must be written as text or as integers. Use a list of pairs")

    def read_key(name: str) -> object:
        if not has_integer_keys:
            return key.read(name)
        # "01" beside "1" would make two keys one.
        if len(name) > 400 or not name.removeprefix("-").isdecimal() or str(int(name)) != name:
            raise BadValue("expected an integer as the key").at(name)
        return key.read(int(name))

    def read(value: Json) -> object:
        if type(value) is not dict:
            raise mismatch("an object", value)
        entries = {read_key(name): item.read(it) for name, it in value.items()}
        if len(entries) < len(value):
            raise LossyValue("two keys would be read as one")
        return entries

    def write(value: object, depth: int) -> Json:
        if type(value) is not dict:
            raise mismatch("dict", value)
        depth, name_of = deeper(depth), str if has_integer_keys else text
        return {name_of(key.write(name, depth)): item.write(it, depth) for name, it in value.items()}

    return Codec(read, write, {"type": "object", "additionalProperties": item.schema})


def _optional(inner: Codec) -> Codec:
    return Codec(
        lambda value: None if value is None else inner.read(value),
        lambda value, depth: None if value is None else inner.write(value, depth),
        {"anyOf": [inner.schema, {"type": "null"}]},
        "{0} is None or " + inner.is_unchanged,
    )


def _dropped(before: Json, after: Json) -> abc.Iterator[Json]:
    if type(before) is dict and type(after) is dict:
        for name, item in before.items():
            yield from _dropped(item, after[name]) if name in after else [item]
    elif type(before) is list and type(after) is list:
        for pair in zip(before, after, strict=False):
            yield from _dropped(*pair)


def _union(choices: list[Codec], *, keeps_fields: bool) -> Codec:
    def fitting(convert: Callable[[Codec], Any]) -> abc.Iterator[tuple[Codec, Any]]:
        errors = []
        for choice in choices:
            try:
                yield choice, convert(choice)
            except BadValue as error:
                # A traceback would have this frame, and so make a cycle.
                errors.append(error.with_traceback(None))
        if len(errors) == len(choices):
            lossy = [error for error in errors if isinstance(error, LossyValue)]
            is_certain = all(error.is_certain for error in errors)
            raise lossy[0] if lossy else BadValue("; or ".join(map(str, errors)), is_certain=is_certain)

    def read(value: Json) -> object:
        def losses(fit: tuple[Codec, Any]) -> tuple[int, int]:
            choice, (reading, _) = fit
            fields = list(_dropped(value, choice.write(reading, 0)))
            return len(fields) - fields.count(None), len(fields)

        fits = fitting(lambda choice: read_noting_unfilled(choice, value))
        best = next(fits)
        # Where unknown fields are overlooked, a member with fewer fields would take another's values.
        if (not keeps_fields or OVERLOOKS_FORBID.get()) and (others := list(fits)):
            best = min(best, *others, key=losses)
        # What the other members lack does not count.
        _, (reading, unfilled) = best
        note_unfilled(*unfilled)
        return reading

    def write(value: object, depth: int) -> Json:
        return next(fitting(lambda choice: choice.write(value, depth)))[1]

    return Codec(read, write, {"anyOf": [choice.schema for choice in choices]})


def _required_keys(kind: Any) -> set[str]:
    """A TypedDict's own `__required_keys__` overlooks the markers in hints that are text."""
    required = set(kind.__required_keys__)
    for name, hint in typing.get_type_hints(kind, include_extras=True).items():
        while typing.get_origin(hint) is typing.Annotated:
            hint = typing.get_args(hint)[0]
        if typing.get_origin(hint) is typing.Required:
            required.add(name)
        elif typing.get_origin(hint) is typing.NotRequired:
            required.discard(name)
    return required


class _Builder:
    def __init__(self, *, keeps_fields: bool, only_checks: bool = False) -> None:
        self.keeps_fields, self.only_checks = keeps_fields, only_checks
        self.has_models = self.has_factories = self.may_vary = False
        self.is_exact = True
        """Whether the hints alone show that every value comes back as it was written."""
        self.begun: dict[type, Codec] = {}

    def build(self, hint: Any) -> Codec:
        origin, arguments = typing.get_origin(hint) or hint, typing.get_args(hint)
        if hint is Any or hint is object:
            return Codec(plain, plain, {})
        if origin in (typing.Annotated, typing.Required, typing.NotRequired):
            return self.build(arguments[0])
        if scalar := SCALARS.get(types.NoneType if hint is None else origin):
            return Codec(scalar[0], scalar[0], {"type": scalar[1]}, scalar[2])
        if isinstance(hint, typing.NewType):
            return self.build(hint.__supertype__)
        if type(hint).__name__ == "TypeAliasType":
            return self.build(hint.__value__)
        if origin in _AS_TEXT:
            self.is_exact = False
            return _as_text(hint)
        if origin is typing.Literal:
            self.is_exact &= all(type(it) in SCALARS for it in arguments)
            return _choice(arguments)
        if origin in (typing.Union, types.UnionType):
            # An integer would otherwise be read as a float that comes before it.
            others = sorted((it for it in arguments if it is not types.NoneType), key=lambda it: it is float)
            members = [self.build(it) for it in others]
            inner = members[0] if len(members) == 1 else self.union(members)
            return _optional(inner) if len(others) < len(arguments) else inner
        if origin is tuple and arguments and arguments[-1] is not Ellipsis:
            return _tuple([self.build(it) for it in arguments])
        if origin in (list, tuple, set, frozenset):
            self.is_exact &= origin in (list, tuple)
            return _sequence(origin, self.build(arguments[0] if arguments else Any))
        if origin is dict:
            self.is_exact &= not arguments or arguments[0] is str
            return _mapping(*(self.build(it) for it in arguments or (str, Any)))
        if isinstance(hint, type):
            if issubclass(hint, enum.Flag):
                self.is_exact = False
                return _flags(hint)
            if issubclass(hint, enum.Enum):
                self.is_exact &= all(it.value is not None for it in hint)
                return _choice(hint)
            if hasattr(hint, "model_validate_json"):
                if self.only_checks:
                    return Codec(plain, plain, {})
                from ._models import model_codec

                self.has_models = self.may_vary = True
                return model_codec(hint, keeps_fields=self.keeps_fields)
            if dataclasses.is_dataclass(hint) or typing.is_typeddict(hint):
                return self.begun.get(hint) or self.record(hint)
        raise TypeError(f"{hint!r} has no JSON form. Use a dataclass, a pydantic model or a type that JSON has")

    def union(self, members: list[Codec]) -> Codec:
        general = _union(members, keeps_fields=self.keeps_fields)
        is_plain = self.keeps_fields and not self.may_vary and are_told_apart(members)
        self.is_exact &= is_plain
        # A short cut that fails has run the types' own code once already.
        return with_short_cut(by_their_keys(members), general) if self.is_exact else general

    def record(self, kind: Any) -> Codec:
        """A dataclass or a TypedDict."""
        is_dict, hints = typing.is_typeddict(kind), typing.get_type_hints(kind)
        unstable: dict[str, Factory] = {}
        # Every instance would share these defaults, and with them any list inside.
        shared: dict[str, object] = {}
        if is_dict:
            names, required = list(hints), _required_keys(kind)
        else:
            declared = dataclasses.fields(kind)
            if not all(it.init for it in declared):
                raise TypeError(f"{kind.__name__} has a field with `init=False`, which cannot be read back")
            names = [it.name for it in declared]
            required = {it.name for it in declared if it.default is it.default_factory is dataclasses.MISSING}
            shared = {it.name: it.default for it in declared if can_be_changed(it.default)}
            if self.keeps_fields:
                factories = {it.name: it.default_factory for it in declared if callable(it.default_factory)}
                self.has_factories |= any(it not in (list, dict) for it in factories.values())
                unstable = {name: it for name, it in factories.items() if is_unstable(it)}
            self.may_vary |= bool(unstable) or hasattr(kind, "__post_init__")
            self.is_exact &= only_stores_its_fields(kind)
        fields: dict[str, Codec] = {}
        retired, keeps_fields = retired_in(kind), self.keeps_fields

        def read(value: Json) -> object:
            if type(value) is not dict:
                raise mismatch(f"an object for {kind.__name__}", value)
            # What can rule out a member of a union comes first, or a tree would be read once for each at every level.
            for name, item in value.items():
                if name not in fields and item is not None and keeps_fields and name not in retired:
                    raise dropped(kind, name)
            parts: dict[str, object] = dict.fromkeys(name for name in value if name in fields)
            for name in names:
                if name in parts:
                    continue
                if name in unstable:
                    note_unfilled(Unfilled(value, name, unstable[name], fields[name].write))
                if name in shared:
                    parts[name] = copy.deepcopy(shared[name])
                if name in required:
                    if name not in nullable:
                        raise BadValue("the field is missing").at(name)
                    parts[name] = None
            for name in reading_order:
                if name in value:
                    try:
                        parts[name] = fields[name].read(value[name])
                    except BadValue as error:
                        raise error.at(name) from None
            try:
                return kind(**parts)
            except Exception as error:
                raise refused(kind, error) from error

        def write(value: Any, depth: int) -> Json:
            # A subclass would come back without its own fields.
            if type(value) is not (dict if is_dict else kind):
                raise mismatch(kind.__name__, value)
            if is_dict and not required <= value.keys() <= fields.keys():
                raise BadValue(f"{kind.__name__} has the keys {names}, and this has {list(value)}")
            depth, written = deeper(depth), {}
            try:
                for name in value if is_dict else names:
                    written[name] = fields[name].write(value[name] if is_dict else getattr(value, name), depth)
            except BadValue as error:
                raise error.at(name) from None
            return written

        codec = Codec(read, write, {})
        # A type that holds itself finds this, with a schema that allows anything.
        self.begun[kind] = codec
        fields.update({name: self.build(hints[name]) for name in names})
        reading_order = scalars_first(fields)
        unroll(codec, dict if is_dict else kind, fields)
        nullable = {name for name, field in fields.items() if {"type": "null"} in field.schema.get("anyOf", ())}
        demanded = {name for name, factory in unstable.items() if cannot_be_journaled(factory, fields[name].write)}
        codec.schema = {
            "type": "object",
            "properties": {name: {} for name in sorted(retired)} | {name: it.schema for name, it in fields.items()},
            "required": sorted(required - nullable | demanded),
            "additionalProperties": {"type": "null"},
        }
        for it in () if is_dict or self.only_checks else dataclasses.fields(kind):
            default = None if it.name in {*required, *unstable} else described_default(kind, it, fields[it.name])
            if default is not None:
                codec.schema["properties"][it.name] = fields[it.name].schema | {"default": default}
        self.is_exact &= not is_dict or required == set(names)
        codec.record = dict if is_dict else kind, tuple(names)
        return codec


class _ShortCuts(_Builder):
    """Makes codecs for only the values that are sure to come back as they were written. They refuse any other."""

    def __init__(self, *, omits_unset: bool) -> None:
        super().__init__(keeps_fields=True)
        self.omits_unset = omits_unset
        self.open_models: list[type] = []

    def build(self, hint: Any) -> Codec:
        if isinstance(hint, type) and hasattr(hint, "model_validate_json"):
            return self.model(hint)
        if isinstance(hint, type) and hint in _AS_TEXT:
            return exact_text(hint, _as_text(hint), is_in_model=bool(self.open_models))
        if self.open_models:
            if hint is float:
                return Codec(finite_float, finite_float, {}, SCALARS[float][2])
            is_record = dataclasses.is_dataclass(hint) or typing.is_typeddict(hint)
            has_rules = typing.get_origin(hint) is typing.Annotated or hasattr(hint, "__get_pydantic_core_schema__")
            if is_record or has_rules or hint in (Any, object):
                raise TypeError("pydantic may treat this otherwise")
        return super().build(hint)

    def model(self, kind: Any) -> Codec:
        if kind in self.open_models or not is_plain_model(kind):
            raise TypeError("this model is not plain, or holds itself")
        self.open_models.append(kind)
        fields = {name: self.build(it.annotation) for name, it in kind.model_fields.items()}
        self.open_models.pop()
        return plain_model(kind, fields, omits_unset=self.omits_unset)


def checked_hint(hint: Any) -> Any:
    """Raises for a type with no JSON form. Making its codec would call its factories, too early for a declaration."""
    _Builder(keeps_fields=False, only_checks=True).build(hint)
    return hint


def later_codec_of(hint: Any) -> Callable[[], Codec]:
    return functools.cache(functools.partial(codec_of, checked_hint(hint)))


def codec_of(hint: Any, *, keeps_fields: bool = True, writes_unset: bool = False) -> Codec:
    """Without `keeps_fields`, unknown fields are ignored. That suits a client, which writes nothing back.

    With `writes_unset`, a model's unset fields are written even if they are null, as another type may need them.
    """
    builder = _Builder(keeps_fields=keeps_fields)
    codec = outside_workflows(lambda: builder.build(hint))
    if builder.has_models:
        codec = with_second_reading(codec, OVERLOOKS_FORBID)
    if not keeps_fields or (builder.is_exact and not builder.may_vary):
        return codec
    omits_unset = builder.has_models and not writes_unset
    codec = with_round_trips(codec, may_vary=builder.may_vary, omits_unset=omits_unset)
    # Building calls the factories of defaults, which must not happen once more for a type that has no short cut.
    if not builder.has_factories:
        with contextlib.suppress(TypeError):
            shorter = _ShortCuts(omits_unset=omits_unset)
            short = outside_workflows(lambda: shorter.build(hint))
            if shorter.is_exact and not shorter.may_vary:
                return with_short_cut(short, codec)
    return codec
