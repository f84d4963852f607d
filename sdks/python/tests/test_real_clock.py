"""A workflow that asks the standard library for the time or a random value gets one that a replay repeats."""

import datetime
import logging
import os
import random
import secrets
import time
import uuid
from dataclasses import dataclass, field
from random import choice
from time import time as seconds
from uuid import uuid4

import pytest
from stand_in import connected, start

from tidewater import Service

step = Service.elsewhere("other").step("step")


@dataclass
class Ticket:
    id: uuid.UUID = field(default_factory=uuid4)


async def decide(code, *results):
    service = Service("s")
    service.workflow(name="w")(code)
    async with connected(service) as link:
        return await link.ask(1, start("s/w", *results))


async def output_of(read):
    async def code(flow):
        return read()

    [[(kind, output)]] = (await decide(code))[1]
    assert kind == "return"
    return output


@pytest.mark.parametrize(
    "read",
    [
        lambda: time.time(),
        lambda: seconds(),
        lambda clock=time.time: clock(),
        lambda *, clock=time.time: clock(),
        lambda: time.time_ns() / 1e9,
        lambda: time.monotonic(),
        lambda: time.perf_counter(),
        lambda: time.gmtime().tm_sec,
        lambda: int(time.strftime("%S")),
        lambda: datetime.datetime.now(datetime.UTC).timestamp(),
        lambda: datetime.datetime.now().timestamp(),
        lambda: datetime.datetime.today().timestamp(),
        lambda: int(datetime.date.today() == datetime.date.fromtimestamp(1)),
    ],
)
async def test_a_clock_gives_the_flows_time_only_in_a_workflow(read):
    assert await output_of(read) == 1
    assert time.time() > 1e9
    assert datetime.datetime.now().year > 2000


@pytest.mark.parametrize(
    "draw",
    [
        lambda: random.random(),
        lambda: random.randrange(10**30),
        lambda: choice(range(10**15)),
        lambda: random.Random().random(),
        lambda: str(uuid.uuid4()),
        lambda: str(Ticket().id),
    ],
)
async def test_a_draw_is_the_same_in_a_replay_and_differs_from_the_next(draw):
    first, second = await output_of(lambda: [draw(), draw()])
    assert await output_of(lambda: [draw(), draw()]) == [first, second]
    assert len({first, second, draw(), draw()}) == 4


@pytest.mark.parametrize("make", [lambda: secrets.token_hex(), lambda: secrets.randbelow(9), lambda: os.urandom(4)])
async def test_a_secret_pauses_the_run_at_once(make):
    async def code(flow):
        make()

    kind, why = await decide(code)
    assert kind == "unfit"
    assert "Make it in a handler" in why


async def test_other_draws_are_counted_and_shift_none_of_the_flows():
    async def plain(flow):
        await flow.call(step, flow.random(), key="k")

    async def mixed(flow):
        random.random()
        await plain(flow)

    [[_, chain]], [commands] = (await decide(plain))[1], (await decide(mixed))[1]
    assert commands == [["drew", 1, 1], chain]


async def test_a_log_line_has_the_real_time(caplog):
    await output_of(lambda: logging.getLogger("shop").warning("hello"))
    assert caplog.records[0].created > 1e9
