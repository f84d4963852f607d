"""Quick conversions for the usual values of a type. Each refuses the others, which then go to the general codec."""

import datetime
import decimal
import math
from typing import Any

from ._field_defaults import has_computed_default
from ._json import BadValue, Codec, Json, text
from ._unrolled import unroll

_MINUTE = datetime.timedelta(minutes=1)


def by_their_keys(members: list[Codec]) -> Codec:
    """A short cut for a union of records that are told apart. It finds the member with one look-up."""
    readers: dict[object, Any] = {it.record[1]: it.read for it in members if it.record}
    writers: dict[object, Any] = {
        (it.record[1] if it.record[0] is dict else it.record[0]): it.write for it in members if it.record
    }
    return Codec(
        lambda value: readers.get(tuple(value) if type(value) is dict else (), no_short_cut)(value),
        lambda value, depth: writers.get(tuple(value) if type(value) is dict else type(value), no_short_cut)(
            value, depth
        ),
        {},
    )


def no_short_cut(*_: object) -> Any:
    raise BadValue("this value needs the general codec")


def with_short_cut(short: Codec, general: Codec) -> Codec:
    """Whatever the short cut refuses goes to the general codec, so every error is that one's."""

    def read(value: Json) -> object:
        try:
            return short.read(value)
        except BadValue:
            pass
        return general.read(value)

    def write(value: object, depth: int) -> Json:
        try:
            return short.write(value, depth)
        except BadValue:
            pass
        return general.write(value, depth)

    return Codec(read, write, general.schema)


def finite_float(value: object, _depth: int = 0) -> object:
    return value if type(value) is float and math.isfinite(value) else no_short_cut()


def _text_keeps(value: object) -> bool:
    if type(value) is datetime.datetime and value.tzinfo:
        offset = value.tzinfo.utcoffset(None)
        return offset is not None and not offset % _MINUTE
    return type(value) is not decimal.Decimal or value.is_finite()


def exact_text(kind: type, general: Codec, *, is_in_model: bool) -> Codec:
    """For a time, a date, a decimal or a UUID. A model's constructor parses these itself, and has its own spelling."""
    if is_in_model:
        # pydantic is optional.
        from pydantic_core import to_jsonable_python

        general = Codec(text, lambda value, _: to_jsonable_python(value), general.schema)

    def write(value: object, depth: int) -> Json:
        return general.write(value, depth) if type(value) is kind and _text_keeps(value) else no_short_cut()

    return Codec(general.read, write, general.schema)


def plain_model(kind: Any, fields: dict[str, Codec], *, omits_unset: bool) -> Codec:
    """Converts a model that has only fields, as if it were a dataclass."""
    nullable = [name for name, it in kind.model_fields.items() if it.default is None]
    omitted = [name for name in nullable if omits_unset and not has_computed_default(kind, name)]

    def read_some_fields(value: Json) -> object:
        if type(value) is not dict or not value.keys() <= fields.keys():
            no_short_cut()
        try:
            return kind(**{name: fields[name].read(item) for name, item in value.items()})
        except ValueError:
            return no_short_cut()

    whole = Codec(read_some_fields, no_short_cut, {})
    unroll(whole, kind, fields)

    def write(value: Any, depth: int) -> Json:
        if type(value) is not kind or value.__dict__.keys() != fields.keys():
            no_short_cut()
        written = whole.write(value, depth)
        for name in omitted:
            if written[name] is None and name not in value.__pydantic_fields_set__:
                del written[name]
        return written

    return Codec(whole.read, write, {"type": "object"})
