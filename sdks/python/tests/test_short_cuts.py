"""The quick ways to convert a value give what the general ones give, and are not taken where a type has rules."""

import enum
import json
from dataclasses import dataclass
from typing import Annotated, Literal

import pydantic
import pytest

from tidewater import _frames, _values
from tidewater._json import BadValue
from tidewater._values import codec_of


class Colour(enum.Enum):
    RED = "red"


class Leg(pydantic.BaseModel, extra="forbid"):
    seats: list[int]
    price: float
    note: str | None = None


class Trip(pydantic.BaseModel):
    legs: dict[str, Leg]
    colour: Colour
    kind: Literal["a", "b"] = "a"


@dataclass
class Card:
    number: str


@dataclass
class Voucher:
    code: int


LEG = {"seats": [1, 2**70], "price": 1.5, "note": "é"}
LEGS = [LEG, LEG | {"note": None}, LEG | {"price": 2}, LEG | {"price": 2**60 + 1}, LEG | {"seats": ["1"]}]
LEGS += [LEG | {"seats": [True]}, LEG | {"new": None}, LEG | {"new": 1}, {"seats": [], "price": 0.0}, {}, None]
TRIPS = [{"legs": {"x": leg}, "colour": "red", "kind": "b"} for leg in LEGS] + [{"legs": {}, "colour": "blue"}]
PAYMENTS = [{"number": "1"}, {"code": 1}, {"code": "1"}, {"code": 1, "new": None}, {"code": 1, "number": "1"}, {}, 1]


def outcome(codec, value):
    try:
        reading = codec.read(value)
        return reading, json.dumps(codec.write(reading, 0))
    except BadValue as error:
        return type(error), str(error)


@pytest.mark.parametrize(("hint", "value"), [*((Trip, it) for it in TRIPS), *((Card | Voucher, it) for it in PAYMENTS)])
def test_a_short_cut_gives_what_the_general_codec_gives(hint, value, monkeypatch):
    quick = codec_of(hint)
    monkeypatch.setattr(_values, "with_short_cut", lambda _, general: general)
    assert outcome(quick, value) == outcome(codec_of(hint), value)


def test_a_whole_plain_model_is_not_dumped(monkeypatch):
    codec = codec_of(Trip)
    monkeypatch.setattr(pydantic.BaseModel, "model_dump", None)
    assert codec.write(codec.read(TRIPS[0]), 0) == TRIPS[0]


@dataclass
class Amount:
    cents: Annotated[int, pydantic.Field(gt=0)]


class Invoice(pydantic.BaseModel):
    amount: Amount


class Stock(pydantic.BaseModel):
    counts: list[Annotated[int, pydantic.Field(gt=0)]]


@dataclass
class Shouted:
    text: str

    def __init__(self, text):
        self.text = text + "!"


@pytest.mark.parametrize(
    "value", [Invoice.model_construct(amount=Amount(0)), Stock.model_construct(counts=[0]), Shouted("")]
)
def test_a_type_with_rules_of_its_own_is_still_read_back(value):
    with pytest.raises(BadValue, match="back"):
        codec_of(type(value)).write(value, 0)


@pytest.mark.parametrize("value", [2**64, -(10**300), 1e16, 5e-324, 0.1, -0.0, "\0\u2028😀\\", {"": [None, True]}])
def test_frames_hold_the_same_values_with_and_without_msgspec(value):
    assert _frames._parse is not _frames.parse_by_standard_library
    for encode in _frames._encode, _frames.encode_by_standard_library:
        for parse in _frames._parse, _frames.parse_by_standard_library:
            assert repr(parse(bytearray(encode([value]) + b"\t \t"))) == repr([value])
