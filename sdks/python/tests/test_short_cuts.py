"""The quick ways to convert a value give what the general ones give, and are not taken where a type has rules."""

import enum
import json
from dataclasses import dataclass
from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from typing import Annotated, Literal
from uuid import UUID
from zoneinfo import ZoneInfo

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


TEXTS = ["2027-01-02", "20270102", "2027-01-02T03:04:05", "2027-01-02 03:04:05.120Z", "2027-01-02T03:04+05:30", "1.10"]
TEXTS += ["1e3", "NaN", " 1", "1_0", "", 1, "12345678123456781234567812345678", "{12345678123456781234567812345678}"]
ZONES = [
    None,
    UTC,
    ZoneInfo("UTC"),
    ZoneInfo("Europe/Paris"),
    timezone(timedelta(seconds=61)),
    timezone(-timedelta(hours=2)),
]
VALUES = [datetime(2027, 1, 2, 3, 4, 5, 600, zone) for zone in ZONES] + [datetime.min, date.max, UUID(int=1)]
VALUES += [Decimal("1.10"), Decimal("-0"), Decimal("1e30"), Decimal("NaN"), Decimal("Infinity"), "2027-01-02", None]


def written(codec, value):
    try:
        return codec.write(value, 0)
    except BadValue as error:
        return str(error)


@pytest.mark.parametrize("kind", [datetime, date, Decimal, UUID])
def test_values_that_are_written_as_text_are_converted_alike_with_and_without_a_short_cut(kind, monkeypatch):
    model = pydantic.create_model("Stamp", all=(list[kind], []), one=(kind | None, None))
    quick = codec_of(model), codec_of(list[kind])
    monkeypatch.setattr(_values, "with_short_cut", lambda _, general: general)
    general = codec_of(model), codec_of(list[kind])
    for text in TEXTS:
        for codecs in zip(quick, general, strict=True):
            for value in {"one": text}, {"all": [text]}, [text]:
                assert len({repr(outcome(it, value)) for it in codecs}) == 1, value
    for part in VALUES:
        for codecs in zip(quick, general, strict=True):
            for value in model.model_construct(one=part), model.model_construct(all=[part]), [part]:
                assert len({repr(written(it, value)) for it in codecs}) == 1, value


def test_a_plain_model_is_not_dumped(monkeypatch):
    codec = codec_of(Trip)
    monkeypatch.setattr(pydantic.BaseModel, "model_dump", None)
    with_an_unset_null = {"legs": {"x": {"seats": [], "price": 0.0}}, "colour": "red", "kind": "a"}
    for trip in TRIPS[0], with_an_unset_null:
        assert codec.write(codec.read(trip), 0) == trip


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
