import enum
import itertools
import time
import uuid
from dataclasses import InitVar, dataclass, field, make_dataclass
from datetime import UTC, date, datetime
from typing import Literal, NotRequired, Required, TypedDict
from zoneinfo import ZoneInfo

import pydantic
import pytest

from tidewater._json import BadValue, LossyValue, taking_whole_floats
from tidewater._round_trip import read_stable
from tidewater._values import codec_of


class Tier(enum.StrEnum):
    GOLD = "gold"


@dataclass
class OwnInit:
    cents: int

    def __init__(self, cents):
        self.cents = cents + 30


@dataclass
class WithInitVar:
    source: InitVar[str]


@dataclass(eq=False)
class NoEquality:
    cents: int


class Meeting(pydantic.BaseModel):
    at: datetime


BERLIN = datetime(2027, 3, 27, 9, tzinfo=ZoneInfo("Europe/Berlin"))


@pytest.mark.parametrize(
    ("hint", "value"),
    [
        (datetime, BERLIN),
        (list[Meeting], [Meeting(at=BERLIN)]),
        (str | Tier, Tier.GOLD),
        (dict[str | Tier, int], {Tier.GOLD: 1}),
        (set[str | Tier], {Tier.GOLD}),
        (OwnInit, OwnInit(500)),
        (WithInitVar, WithInitVar("web")),
    ],
)
def test_a_value_that_only_seems_to_come_back_is_refused(hint, value):
    with pytest.raises(BadValue, match=r"come back|read back"):
        codec_of(hint).write(value, 0)


@pytest.mark.parametrize(
    ("hint", "value"), [(NoEquality, NoEquality(1)), (list[float], [1]), (Meeting, Meeting(at=BERLIN.astimezone(UTC)))]
)
def test_a_value_that_comes_back_alike_is_written(hint, value):
    assert codec_of(hint).write(value, 0)


def as_dataclass(kind, factory):
    return make_dataclass("Order", [("ticket", kind, field(default_factory=factory))])


def as_model(kind, factory):
    return pydantic.create_model("Order", ticket=(kind, pydantic.Field(default_factory=factory)))


@pytest.mark.parametrize("declare", [as_dataclass, as_model])
@pytest.mark.parametrize(
    ("kind", "factory"),
    [(uuid.UUID, uuid.uuid4), (date, date.today), (int, lambda: int(time.time())), (int, itertools.count().__next__)],
)
def test_a_field_whose_default_differs_each_time_is_required_only_by_an_effect(declare, kind, factory):
    order = declare(kind, factory)
    codec = codec_of(order)
    assert list(codec.write(order(), 0)) == ["ticket"]
    assert not codec.schema.get("required")
    assert "default" not in codec.schema["properties"]["ticket"]
    with pytest.raises(BadValue, match="differ at each reading"):
        read_stable(codec, {})


@pytest.mark.parametrize("declare", [as_dataclass, as_model])
def test_a_field_whose_factory_is_constant_may_be_left_out(declare):
    assert read_stable(codec_of(declare(list[int], lambda: [1])), {}).ticket == [1]


def test_a_field_that_its_class_fills_anew_must_be_sent():
    @dataclass
    class Order:
        ticket: str | None = None

        def __post_init__(self):
            self.ticket = self.ticket or uuid.uuid4().hex

    assert codec_of(Order).read({"ticket": "a"}) == Order("a")
    with pytest.raises(BadValue, match="at each reading"):
        read_stable(codec_of(Order), {})


def test_an_unset_null_comes_back_unset_except_in_an_output():
    patch = pydantic.create_model("Patch", name=(str | None, None), email=(str | None, None))
    assert codec_of(patch).write(patch(name=None), 0) == {"name": None}
    assert codec_of(patch, writes_unset=True).write(patch(name=None), 0) == {"name": None, "email": None}


def test_markers_count_in_hints_that_are_text():
    class Change(TypedDict):
        email: "NotRequired[str | None]"

    class Named(TypedDict, total=False):
        name: "Required[str]"

    assert codec_of(Change).read({}) == {}
    assert codec_of(Named).schema["required"] == ["name"]


@pytest.mark.parametrize("newer", [{}, {"tip": 1}])
def test_a_client_reads_the_member_of_a_union_that_keeps_most(newer):
    unpaid, paid = make_dataclass("Unpaid", [("order", str)]), make_dataclass("Paid", [("order", str), ("cents", int)])
    codec = codec_of(unpaid | paid, keeps_fields=False)
    assert codec.read({"order": "o", "cents": 5} | newer) == paid("o", 5)
    assert codec.read({"order": "o"} | newer) == unpaid("o")


def test_a_field_that_is_read_under_an_older_name_is_kept():
    names = pydantic.AliasChoices("full_name", "name")
    codec = codec_of(pydantic.create_model("Guest", full_name=(str, pydantic.Field(validation_alias=names))))
    assert codec.read({"name": "Ada"}).full_name == "Ada"
    with pytest.raises(LossyValue, match="name"):
        codec.read({"full_name": "Ada", "name": "Bob"})


def test_sets_are_sorted_wherever_a_model_has_them():
    kind = pydantic.RootModel[dict[Tier, set[frozenset[str]]]]
    value = kind({Tier.GOLD: {frozenset("hgfedcba"), frozenset("z")}})
    assert codec_of(kind).write(value, 0) == {"gold": [list("abcdefgh"), ["z"]]}


@dataclass
class Both:
    left: "Both | Either | str"
    kind: Literal["and"] = "and"


@dataclass
class Either:
    left: "Both | Either | str"
    kind: Literal["or"] = "or"


@pytest.mark.parametrize("keeps_fields", [True, False])
def test_a_deep_tree_with_its_tags_last_is_read(keeps_fields):
    tree, broken = "a", 1
    for _ in range(60):
        tree, broken = Either(tree), {"left": broken, "kind": "or"}
    codec = codec_of(Both | Either, keeps_fields=keeps_fields)
    assert codec.read(codec.write(tree, 0)) == tree
    with pytest.raises(BadValue):
        codec.read(broken)


def test_a_whole_float_from_a_client_is_an_integer_only_where_no_float_fits():
    assert repr(taking_whole_floats(codec_of(list[int])).read([5.0])) == "[5]"
    assert repr(taking_whole_floats(codec_of(list[int] | list[float])).read([5.0])) == "[5.0]"
