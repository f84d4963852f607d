"""Fields that a sender leaves out: those with changing defaults, and a model's unset nulls."""

import uuid
from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal

import pydantic
import pytest
from test_revocation import live
from test_round_trips import BERLIN, as_dataclass, as_model

from tidewater import Service
from tidewater._json import LossyValue
from tidewater._round_trip import read_and_fill, read_filled, read_stable
from tidewater._values import codec_of


class Ticket(pydantic.BaseModel):
    id: uuid.UUID = pydantic.Field(default_factory=uuid.uuid4)


class WithSecret(Ticket):
    part: pydantic.SecretStr


class WithAliases(pydantic.BaseModel):
    id: uuid.UUID = pydantic.Field(default_factory=uuid.uuid4, serialization_alias="Id")
    part: str = pydantic.Field(serialization_alias="Part")


@dataclass
class WithPostInit:
    part: str
    id: uuid.UUID = field(default_factory=uuid.uuid4)

    def __post_init__(self):
        self.part += "!"


@pytest.mark.parametrize("kind", [WithSecret, WithAliases, WithPostInit])
def test_defaults_are_journaled_beside_a_field_that_is_not_written_as_it_is_read(kind):
    codec, sent = codec_of(list[kind]), [{"part": "a"}, {"part": "b"}]
    reading, [filled] = read_and_fill(codec, sent)
    assert read_filled(codec, sent, filled) == reading
    assert reading[0].id != reading[1].id
    assert [it.part for it in reading] == [it.part for it in codec.read(sent)]
    assert sent == [{"part": "a"}, {"part": "b"}]


@pytest.mark.parametrize(
    "kind",
    [
        as_model(pydantic.SecretStr, lambda: pydantic.SecretStr(uuid.uuid4().hex)),
        as_model(list[datetime], lambda: [datetime.now(BERLIN.tzinfo)]),
        as_dataclass(str, uuid.uuid4),
        pydantic.create_model("Order", ticket=(uuid.UUID, pydantic.Field(default_factory=uuid.uuid4, exclude=True))),
    ],
)
def test_a_client_must_send_a_field_whose_default_json_would_lose(kind):
    assert codec_of(kind).schema["required"] == ["ticket"]


class Amount(pydantic.BaseModel):
    cents: int


@dataclass
class Opened:
    kind: Literal["opened"]
    id: uuid.UUID = field(default_factory=uuid.uuid4)


@dataclass
class Closed:
    kind: Literal["closed"]


@pytest.mark.parametrize(
    ("hint", "whole", "lacking"),
    [(Ticket | Amount, {"cents": 1}, {}), (Opened | Closed, {"kind": "closed"}, {"kind": "opened"})],
)
def test_an_effect_waits_only_for_the_defaults_of_the_union_member_that_it_has_read(hint, whole, lacking):
    assert read_stable(codec_of(hint), whole, fills_times=True)
    with pytest.raises(LossyValue):
        read_stable(codec_of(hint), lacking, fills_times=True)


@pytest.mark.parametrize("declare", [as_dataclass, as_model])
def test_a_name_that_begins_with_the_date_is_no_time(declare):
    for make in (lambda: str(datetime.now().astimezone()), lambda: datetime.now().strftime("%Y-%m-%d %H:%M UTC")):
        assert read_stable(codec_of(declare(str, make)), {}, fills_times=True)
    with pytest.raises(LossyValue):
        read_stable(codec_of(declare(str, lambda: f"{datetime.now().isoformat()}-order")), {}, fills_times=True)


class Change(pydantic.BaseModel):
    name: str | None = None
    email: str | None = None


class Revert(Change):
    at: datetime = pydantic.Field(default_factory=datetime.now)


class RevertWithDefault(Change):
    email: str | None = "unknown"


def handler_of(service, name, hint):
    async def without_input(state) -> None: ...

    async def with_input(state, change: hint) -> None: ...

    return service.handler(name=name)(with_input if hint else without_input)


@pytest.mark.parametrize(
    ("first", "undo", "has_nulls"),
    [
        (Change, None, False),
        (Change, Revert, False),
        (None, Change, False),
        (Change, RevertWithDefault, True),
        (Change, dict, True),
        (object, Change, True),
    ],
)
async def test_a_chain_has_unset_nulls_only_if_its_undo_or_first_step_needs_them(first, undo, has_nulls):
    service = Service("s")
    step, undo = handler_of(service, "step", first), handler_of(service, "undo", undo)

    async def code(flow):
        await flow.call(step, Change(name="Ada"), key="k", undo=undo)

    [command] = await live(code)
    assert ("email" in command[3]) == has_nulls


async def test_an_undo_in_another_program_gets_unset_nulls_although_it_has_the_type_of_the_input():
    step, other = handler_of(Service("s"), "step", Change), Service.elsewhere("other").step("step", Change)

    async def code(flow):
        await flow.chain(Change(name="Ada")).step(step, key="k").step(other, key="k", undo=other)

    [command] = await live(code)
    assert command[3] == {"name": "Ada", "email": None}
