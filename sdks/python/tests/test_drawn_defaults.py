"""A default may draw from its flow. The SDK's own calls of its factory must not change what the run draws next."""

import dataclasses
from contextvars import ContextVar

import pydantic
from stand_in import connected

from tidewater import Flow, Service
from tidewater._values import codec_of

CURRENT: ContextVar[Flow] = ContextVar("flow")


def draw() -> float:
    return CURRENT.get().random()


@dataclasses.dataclass
class Receipt:
    number: float = dataclasses.field(default_factory=draw)


class Note(pydantic.BaseModel):
    number: float = pydantic.Field(default_factory=draw)


service = Service("s")


@service.workflow
async def drawing(flow: Flow) -> list[float]:
    return [flow.random(), flow.random()]


@service.workflow
async def making_a_codec(flow: Flow) -> list[float]:
    CURRENT.set(flow)
    codec_of(Receipt)
    return [flow.random(), flow.random()]


@service.workflow
async def reading(flow: Flow) -> list[float]:
    CURRENT.set(flow)
    return [flow._run.read(1, codec_of(Note), {}).number, flow.random()]


async def commands_of(name: str) -> object:
    async with connected(service) as link:
        _, [commands] = await link.ask(1, ["start", f"s/{name}", "w", "0" * 32, None, [], [[1000, False, []]]])
    assert commands[-1][0] == "return"
    return commands


async def test_making_a_codec_draws_nothing() -> None:
    assert await commands_of("making_a_codec") == await commands_of("drawing")


async def test_reading_a_value_draws_once() -> None:
    assert await commands_of("reading") == await commands_of("drawing")
