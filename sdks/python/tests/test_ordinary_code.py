"""Wrong answers that ordinary code has got. Each test asks for the right one, and is marked while it fails."""

import asyncio
import contextlib
import os
import random
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import Any

import pydantic
import pytest

from tidewater import Failure, Flow, Limit, Retry, Service, current_call
from tidewater.testing import Simulation, Stuck

SERVER = Path(os.environ["TIDEWATER_BIN"], "tidewater")
# How long a held call waits for the one that must not begin beside it. Only a mended product makes it wait.
HOLD_SECONDS = 40


def known_issue(page: str, raises: type[Exception] = AssertionError) -> pytest.MarkDecorator:
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"Known issue: journal/bugs/{page}.md")


class Overlap:
    """Holds the first call until a second has begun, and notes whether one did."""

    def __init__(self) -> None:
        self.first, self.second, self.ended = threading.Event(), threading.Event(), threading.Event()
        self.is_seen = False

    def call(self, item: int) -> None:
        if self.first.is_set():
            self.is_seen = not self.ended.is_set()
            self.second.set()
        else:
            self.first.set()
            self.second.wait(HOLD_SECONDS)
            self.ended.set()


def test_a_permit_outlasts_the_other_step_of_a_failed_gather() -> None:
    reports, overlap = Service("reports"), Overlap()
    tenants, export = reports.limiter("tenants", Limit(concurrency=1)), reports.step(overlap.call)

    @reports.step
    def refuse() -> None:
        overlap.first.wait(HOLD_SECONDS)
        raise Failure("no")

    @reports.workflow(expose=True)
    async def export_twice(flow: Flow) -> None:
        with contextlib.suppress(Failure):
            async with flow.acquire(tenants, key="ada"):
                await asyncio.gather(export(1), refuse())
        async with flow.acquire(tenants, key="ada"):
            await export(2)

    with Simulation(reports, server=SERVER) as simulation:
        simulation.run(export_twice)
    assert not overlap.is_seen


def test_a_map_keeps_its_bound_when_an_item_passes_its_deadline() -> None:
    billing, overlap = Service("billing"), Overlap()
    send = billing.step(deadline=10)(overlap.call)

    @billing.workflow(expose=True)
    async def send_all(flow: Flow) -> None:
        await flow.map(send, [1, 2], concurrency=1)

    with Simulation(billing, server=SERVER) as simulation:
        simulation.client.start(send_all, id="1")
        simulation.advance(seconds=1)
        overlap.first.wait(HOLD_SECONDS)
        simulation.advance(seconds=10)
        simulation.result(send_all, id="1")
    assert not overlap.is_seen


@known_issue("retry-gets-a-new-key")
def test_a_child_that_is_tried_again_keeps_its_calls_key() -> None:
    billing, keys = Service("billing"), list[str]()

    @billing.step(retry=Retry(attempts=1))
    def charge() -> None:
        keys.append(current_call().idempotency_key)
        if len(keys) == 1:
            raise Failure("502", retryable=True)

    @billing.workflow
    async def pay(flow: Flow) -> None:
        await charge()

    @billing.workflow(expose=True)
    async def renew(flow: Flow) -> None:
        try:
            await flow.child(pay)
        except Failure:
            await flow.child(pay)

    with Simulation(billing, server=SERVER) as simulation:
        simulation.run(renew)
    first, second = keys
    assert first == second


def readings_across_a_replay(read: Callable[[], object]) -> set[object]:
    desk, readings = Service("desk"), set[object]()

    @desk.step
    def file() -> None: ...

    @desk.workflow(expose=True)
    async def stamp(flow: Flow) -> None:
        readings.add(read())
        await file()

    with Simulation(desk, server=SERVER) as simulation, simulation.crash_after(file, of="worker"):
        simulation.run(stamp)
    return readings


@dataclass
class Ticket:
    # What `default_factory=datetime.now` holds if its module is imported before the worker's first run.
    opened_at: datetime = field(default_factory=datetime.now)


def test_a_stored_clock_gives_a_replay_the_same_time() -> None:
    assert len(readings_across_a_replay(lambda: Ticket().opened_at)) == 1


class TicketModel(pydantic.BaseModel):
    opened_at: datetime = pydantic.Field(default_factory=datetime.now)


@known_issue("real-clock-gets-through")
def test_a_models_stored_clock_gives_a_replay_the_same_time() -> None:
    assert len(readings_across_a_replay(lambda: TicketModel().opened_at)) == 1


def test_a_normal_draw_is_repeated_in_a_replay() -> None:
    random.seed()  # Drops the spare value of an earlier draw.
    assert len(readings_across_a_replay(random.gauss)) == 1


def test_a_decorator_does_not_turn_an_amount_into_the_call() -> None:
    billing, amounts = Service("billing"), list[object]()

    def charge(customer: str, amount: int) -> None:
        amounts.append(amount)

    def logged(*arguments: Any, **named: Any) -> None:
        charge(*arguments, **named)

    with contextlib.suppress(TypeError, Stuck):
        effect = billing.idempotent("charge", call=logged)

        @billing.workflow(expose=True)
        async def renew(flow: Flow) -> None:
            await flow.call(effect, "ada", key="ada")

        with Simulation(billing, server=SERVER) as simulation:
            simulation.run(renew)
    assert amounts == []
