import datetime
import decimal
import enum
import json
import math
import uuid
from dataclasses import dataclass, field
from typing import Annotated, Any, ClassVar, Literal, NewType, NotRequired, TypedDict

import pydantic
import pytest

from tidewater._json import BadValue, LossyValue, dumps
from tidewater._values import codec_of


class Cabin(enum.Enum):
    ECONOMY = "economy"
    FIRST = "first"


@dataclass
class Leg:
    flight: str
    seats: list[int]
    hotel: str | None


@dataclass
class LongLeg(Leg):
    meal: str = "fish"


@dataclass
class Tree:
    branches: list["Tree"] = field(default_factory=list)


@dataclass
class Doubling:
    amount: int

    def __post_init__(self):
        self.amount *= 2


@dataclass
class Cat:
    name: str


@dataclass
class Dog:
    name: str


class Fare(TypedDict):
    cents: int
    code: NotRequired[str]


class Stop(pydantic.BaseModel):
    retired_fields: ClassVar = ["gate"]
    city: str


class Trip(pydantic.BaseModel):
    stops: list[Stop]
    tags: set[str] = set()
    weight: float = 0


class Secretive(pydantic.BaseModel):
    pin: int = pydantic.Field(default=0, exclude=True)


def written(hint, value):
    return dumps(codec_of(hint).write(value, 0))


def nest(depth):
    return [nest(depth - 1)] if depth else 0


@pytest.mark.parametrize(
    ("hint", "value", "text"),
    [
        (int, 2**64 + 1, "18446744073709551617"),
        (float, 0.1, "0.1"),
        (None, None, "null"),
        (float | int, 2**53 + 1, "9007199254740993"),
        (tuple[int, str], (1, "a"), '[1,"a"]'),
        (tuple[int, ...], (1, 2), "[1,2]"),
        (set[int], {10, 9, -1}, "[-1,9,10]"),
        (frozenset[str], frozenset("cab"), '["a","b","c"]'),
        (dict[int, bool], {-1: True}, '{"-1":true}'),
        (dict[Cabin, int], {Cabin.FIRST: 1}, '{"first":1}'),
        (Literal["a", 1], 1, "1"),
        (Annotated[NewType("Cents", int), "money"], 5, "5"),
        (datetime.datetime, datetime.datetime(2027, 1, 8, tzinfo=datetime.UTC), '"2027-01-08T00:00:00+00:00"'),
        (decimal.Decimal, decimal.Decimal("0.10"), '"0.10"'),
        (uuid.UUID, uuid.UUID(int=1), '"00000000-0000-0000-0000-000000000001"'),
        (Leg, Leg("f1", [4], None), '{"flight":"f1","seats":[4],"hotel":null}'),
        (Tree, Tree([Tree()]), '{"branches":[{"branches":[]}]}'),
        (Fare, {"cents": 1}, '{"cents":1}'),
        (
            Trip,
            Trip(stops=[Stop(city="Oslo")], tags=set("ebdca")),
            '{"stops":[{"city":"Oslo"}],"tags":["a","b","c","d","e"],"weight":0.0}',
        ),
        (Any, nest(100), "[" * 100 + "0" + "]" * 100),
    ],
)
def test_a_value_comes_back_as_it_was_written(hint, value, text):
    assert written(hint, value) == text
    back = codec_of(hint).read(json.loads(text))
    assert (back, type(back)) == (value, type(value))


@pytest.mark.parametrize(
    ("hint", "value", "complaint"),
    [
        (float, math.inf, "no inf"),
        (float, 2**53 + 1, "round"),
        (int, True, "found bool"),
        (int, 10**308, "308 digits"),
        (str, "\ud800", "surrogate"),
        (Any, (1, 2), "type hint"),
        (Any, {1: 2}, "found int"),
        (Any, nest(101), "100 deep"),
        (Literal[1], True, "one of"),
        (Cabin, "first", "found str"),
        (Leg, Leg("f1", ["4"], None), "at `seats`"),
        (Leg, LongLeg("f1", [], None), "found LongLeg"),
        (Cat | Dog, Dog("Rex"), "another value"),
        (Doubling, Doubling(1), "another value"),
        (Fare, {"cents": 1, "tax": 2}, "tax"),
        (Secretive, Secretive(pin=7), "another value"),
        (Trip, Trip(stops=[], weight=math.nan), "nan|another value|valid number"),
    ],
)
def test_a_value_that_would_come_back_changed_is_refused(hint, value, complaint):
    with pytest.raises(BadValue, match=complaint):
        written(hint, value)


def test_a_value_that_holds_itself_is_refused():
    tree = Tree()
    tree.branches.append(tree)
    with pytest.raises(BadValue, match="100 deep"):
        written(Tree, tree)


@pytest.mark.parametrize(
    ("hint", "value", "field"),
    [
        (Leg, {"flight": "f", "seats": [], "discount": 0}, "discount"),
        (list[Fare | None], [{"cents": 1, "taxed": False}], "taxed"),
        (int | Cat, {"name": "Tom", "lives": 9}, "lives"),
        (Trip, {"stops": [{"city": "Oslo", "nights": 2}]}, "nights"),
        (Trip, {"stops": [], "weight": 2**53 + 1}, "weight"),
        (float, 2**53 + 1, "round"),
    ],
)
def test_a_reading_that_would_lose_something_is_told_from_a_mismatch(hint, value, field):
    with pytest.raises(LossyValue, match=field):
        codec_of(hint).read(value)


def test_null_and_retired_fields_may_be_dropped_and_an_optional_one_left_out():
    assert codec_of(Leg).read({"flight": "f", "seats": [], "discount": None}) == Leg("f", [], None)
    assert codec_of(Trip).read({"stops": [{"city": "Oslo", "gate": 4}], "new": None}) == Trip(stops=[Stop(city="Oslo")])


def test_a_union_is_read_in_its_own_order_whatever_was_declared_before():
    assert [codec_of(hint).read({"name": "Rex"}) for hint in (Cat | Dog, Dog | Cat)] == [Cat("Rex"), Dog("Rex")]


def test_a_client_ignores_fields_that_it_does_not_know():
    assert codec_of(Cat, keeps_fields=False).read({"name": "Tom", "lives": 9}) == Cat("Tom")


@pytest.mark.parametrize(
    ("hint", "value"),
    [
        (Leg, {"flight": "f"}),
        (int, 1.0),
        (dict[int, int], {"01": 1}),
        (tuple[int, int], [1]),
        (Trip, {}),
        (Cabin, []),
        (set, [[]]),
    ],
)
def test_a_value_of_another_type_is_a_mismatch(hint, value):
    with pytest.raises(BadValue) as raised:
        codec_of(hint).read(value)
    assert not isinstance(raised.value, LossyValue)


def test_a_type_with_no_json_form_is_refused_when_it_is_declared():
    with pytest.raises(TypeError, match="no JSON form"):
        codec_of(list[complex])


def test_a_schema_lets_in_no_field_that_would_be_dropped():
    assert codec_of(Leg).schema == {
        "type": "object",
        "properties": {
            "flight": {"type": "string"},
            "seats": {"type": "array", "items": {"type": "integer"}},
            "hotel": {"anyOf": [{"type": "string"}, {"type": "null"}]},
        },
        "required": ["flight", "seats"],
        "additionalProperties": {"type": "null"},
    }
