"""Programs that the release 6fd6bd7e runs, and that later changes to the SDK once broke."""

import asyncio
import random
import time
import uuid
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta, tzinfo
from typing import Any

import pydantic
import pytest
from stand_in import connected
from test_results import call, ok
from test_revocation import live
from test_round_trips import as_dataclass, as_model

from tidewater import Failure, Service
from tidewater._failure import to_wire
from tidewater._values import codec_of

REFUSAL = {"kind": "terminal", "reason": "no"}


async def under_timeout(work, seconds):
    async with asyncio.timeout(seconds):
        await work


@pytest.mark.parametrize("limit", [asyncio.wait_for, under_timeout])
async def test_a_limit_times_out_after_its_work_has_handled_a_failed_group(limit):
    async def work(flow):
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(call(flow))
        except* Failure:
            await flow.sleep(100)

    async def code(flow):
        try:
            await limit(work(flow), 5)
        except TimeoutError:
            return "expired"

    assert (await live(code, [2, False, REFUSAL], ok(1)))[-1] == ["return", "expired"]


def test_a_dataclass_of_failure_inherits_no_defaults():
    @dataclass
    class Declined(Failure):
        reason: str
        kind: str
        keep_writes: bool
        in_doubt: bool
        code: int

    named = {"names": ("Declined",), "data": {"code": 51}}
    assert to_wire(Declined("no", "terminal", False, False, 51)) == REFUSAL | {"class": named}


class Capture(pydantic.BaseModel):
    order: str
    tip: int | None = None


class Refund(pydantic.BaseModel):
    order: str
    reason: str | None = None


class Reversal(pydantic.BaseModel):
    order: str
    tip: int | None


class Seat(pydantic.BaseModel, frozen=True):
    number: int
    meal: str | None = None


def test_a_union_member_keeps_the_nulls_that_identify_it_and_other_models_do_not():
    request = pydantic.create_model("Request", action=(Capture | Refund, ...), seat=(Seat, ...))
    written = codec_of(request).write(request(action=Refund(order="1"), seat=Seat(number=2)), 0)
    assert written == {"action": {"order": "1", "reason": None}, "seat": {"number": 2}}


def test_a_set_of_models_is_sorted_with_its_unset_nulls():
    written = codec_of(set[Seat]).write({Seat(number=23), Seat(number=2)}, 0)
    assert written == [{"number": 2, "meal": None}, {"number": 23, "meal": None}]


@pytest.mark.parametrize("is_first", [True, False])
@pytest.mark.parametrize(
    ("hint", "nulls"), [(Capture, {}), (Refund, {}), (Reversal, {"tip": None}), (Any, {"tip": None})]
)
async def test_an_undo_gets_unset_nulls_if_its_type_needs_them(is_first, hint, nulls):
    service = Service("s")

    @service.handler
    async def charge(state, order: Capture) -> Capture: ...

    @service.handler
    async def refund(state, order: hint) -> None: ...

    async def code(flow):
        chain = flow.chain(Capture(order="1")).step(charge, key="k", undo=refund if is_first else None)
        await chain.step(charge, key="k", undo=None if is_first else refund)

    [command] = await live(code)
    assert command[3] == {"order": "1", **nulls}


@pytest.mark.parametrize("declare", [as_dataclass, as_model])
@pytest.mark.parametrize(
    ("kind", "factory", "is_time"),
    [
        (float, time.time, True),
        (datetime, datetime.now, True),
        (str, lambda: datetime.now().isoformat(), True),
        (str, lambda: f"order-{time.time()}", False),
        (float, lambda: time.time() + random.random(), False),
        (uuid.UUID, uuid.uuid1, False),
    ],
)
async def test_an_effect_is_called_with_a_missing_time_and_waits_for_any_other_changing_default(
    declare, kind, factory, is_time
):
    async def send(order: declare(kind, factory)) -> None: ...

    service = Service("s")
    service.idempotent("mail", call=send)
    service.at_most_once("charge", call=send, resolve=send)
    async with connected(service) as link:
        calls = [("call", "s/mail", "key"), ("call", "s/charge", None), ("resolve", "s/charge", False)]
        replies = [await link.ask(1, [verb, name, "k", {}, 60_000, detail]) for verb, name, detail in calls]
    assert [it[0] for it in replies] == ["answer" if is_time else "unfit"] * 2 + ["unfit"]


@pytest.mark.parametrize("declare", [as_dataclass, as_model])
def test_a_client_must_send_a_time_only_if_the_journal_could_not_keep_its_zone(declare):
    class Summer(tzinfo):
        def utcoffset(self, moment):
            return moment and timedelta(hours=2)

        def dst(self, moment):
            return timedelta(hours=1)

    assert not codec_of(declare(datetime, lambda: datetime.now(UTC))).schema.get("required")
    assert codec_of(declare(datetime, lambda: datetime.now(Summer()))).schema["required"] == ["ticket"]
