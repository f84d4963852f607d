"""A signal's type may read what its workflow has set, which the ingress's check lacks."""

from contextvars import ContextVar
from dataclasses import dataclass, field
from typing import Any

import pydantic
import pytest
from stand_in import connected

from tidewater import Flow, Service, Signal

ORDER: ContextVar[str] = ContextVar("order")


@dataclass
class Note:
    text: str
    order: str = field(default_factory=ORDER.get)

    def __post_init__(self) -> None:
        if not self.text:
            raise ValueError("it is blank")


@dataclass
class Stamped:
    text: str

    def __post_init__(self) -> None:
        ORDER.get()


class Model(pydantic.BaseModel):
    text: str = pydantic.Field(pattern=".")
    order: str = pydantic.Field(default_factory=ORDER.get)


async def verdict(kind: Any, value: object) -> object:
    service, signal = Service("s"), Signal("note", kind)

    @service.workflow(signals=[signal])
    async def order(_: Flow) -> None: ...

    async with connected(service) as link:
        asked = ["order", "note", signal._codec.schema, value]
        outcome, _, why = await link.ask(1, ["step", "s/tidewater.check-signal", "k", None, {}, asked])
    assert outcome == "done"
    return why


@pytest.mark.parametrize("kind", [Note, Stamped, Model, Note | int, int | Model | None])
async def test_a_type_that_needs_its_workflow_refuses_no_signal(kind: Any) -> None:
    assert await verdict(kind, {"text": "hello"}) is None
    assert await verdict(list[kind], [{"text": "hello"}]) is None


@pytest.mark.parametrize("kind", [Note, Model, Note | int])
async def test_a_validator_still_refuses_a_signal(kind: Any) -> None:
    assert await verdict(kind, {"text": "", "order": "1"})
