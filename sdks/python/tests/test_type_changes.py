"""Generates pairs of an old and a new type. The old one either keeps all of a new value, or waits."""

import random
from dataclasses import make_dataclass
from types import GenericAlias

import pydantic
import pytest

from tidewater._json import LossyValue
from tidewater._values import codec_of


def as_dataclass(fields):
    return make_dataclass("Record", list(fields.items()), frozen=True)


def as_model(fields, extra="ignore"):
    config = pydantic.ConfigDict(frozen=True, extra=extra)
    return pydantic.create_model("Record", __config__=config, **{name: (it, ...) for name, it in fields.items()})


def as_strict_model(fields):
    return as_model(fields, "forbid")


def in_record(declare):
    def wrap(kind, values):
        outer = declare({"inner": kind})
        return outer, [outer(inner=value) for value in values]

    return wrap


def in_root(kind, values):
    outer = pydantic.RootModel[kind]
    return outer, [outer(value) for value in values]


DECLARATIONS = [as_dataclass, as_model, as_strict_model]
HASHABLE = [
    *map(in_record, DECLARATIONS),
    lambda kind, values: (frozenset[kind], [frozenset(values), frozenset(values[:1])]),
    lambda kind, values: (GenericAlias(tuple, (kind, ...)), [tuple(values), ()]),
    lambda kind, values: (kind | None, values),
    lambda kind, values: (kind | int, [*values, 7]),
    lambda kind, values: (as_strict_model({"other": int}) | kind, values),
]
UNHASHABLE = [
    lambda kind, values: (list[kind], [values]),
    lambda kind, values: (dict[int, kind], [dict(enumerate(values))]),
    in_record(as_model),
    in_root,
]


def build(seed, added):
    """A type and a value of it, whose innermost records have the added fields."""
    dice = random.Random(seed)
    kind = dice.choice(DECLARATIONS)({"name": str} | dict.fromkeys(added, int | None))
    values = [kind(name="ada", **dict.fromkeys(added)), kind(name="bob", **added)]
    for wrap in dice.choices(HASHABLE, k=dice.randrange(4)) + dice.choices(UNHASHABLE, k=dice.randrange(3)):
        kind, values = wrap(kind, values)
    return codec_of(list[kind]), values


@pytest.mark.parametrize("seed", range(200))
def test_an_old_type_waits_for_a_filled_field_and_overlooks_a_null_one(seed):
    old, expected = build(seed, {})
    new, empty = build(seed, {"added": None})
    assert old.read(new.write(empty, 0)) == expected
    new, filled = build(seed, {"added": 0})
    stored = new.write(filled, 0)
    assert new.read(stored) == filled
    with pytest.raises(LossyValue, match="added"):
        old.read(stored)
