import dataclasses
import json
import os
import threading
import uuid

import pydantic
import pytest
from stand_in import connected

from tidewater import Flow, Service, Signal, View
from tidewater._values import codec_of


class Order(pydantic.BaseModel):
    made: str | None = pydantic.Field(default_factory=lambda: os.environ.get("NO_SUCH_PROMOTION"))
    setting: str | None = os.environ.get("NO_SUCH_PROMOTION")
    named: str | None = pydantic.Field(default=os.environ.get("NO_SUCH_PROMOTION"))
    plain: str | None = None
    described: str | None = pydantic.Field(None, description="A note")


def test_an_unset_null_is_left_out_only_if_its_default_is_a_literal() -> None:
    assert codec_of(Order).write(Order(), 0) == {"made": None, "setting": None, "named": None}


@pytest.mark.parametrize("is_model", [False, True])
def test_no_factory_is_called_by_a_declaration_or_on_another_thread(is_model: bool) -> None:
    threads: set[threading.Thread] = set()

    def currency() -> str:
        threads.add(threading.current_thread())
        return "EUR"

    cart = (
        pydantic.create_model("Cart", currency=(str, pydantic.Field(default_factory=currency)))
        if is_model
        else dataclasses.make_dataclass("Cart", [("currency", str, dataclasses.field(default_factory=currency))])
    )
    service = Service("s")
    service.value("cart", cart)
    service.table("carts", cart)

    @service.workflow(signals=[Signal("cart", cart)], views=[View("cart", cart)])
    async def buy(_: Flow) -> None: ...

    assert not threads
    service._describe()
    assert threads == {threading.current_thread()}


class Post(pydantic.BaseModel):
    tags: set[str]

    @pydantic.field_validator("tags")
    @classmethod
    def drop_blanks(cls, tags: set[str]) -> set[str]:
        return tags - {""}


def test_a_validator_may_empty_a_set() -> None:
    assert codec_of(Post).read({"tags": [""]}).tags == set()


@dataclasses.dataclass
class Page:
    text: str
    ticket: uuid.UUID = dataclasses.field(default_factory=uuid.uuid4)


async def test_a_workflow_journals_only_what_it_has_filled_in() -> None:
    service = Service("s")

    @service.workflow
    async def echo(_: Flow, pages: list[Page]) -> list[Page]:
        return pages

    start = ["start", "s/echo", "w", "0" * 32, [{"text": "x" * 10_000, "unknown": None}]]
    idle = [1000, False, []]
    async with connected(service) as link:
        _, [live] = await link.ask(1, [*start, [], [idle]])
        patches = [it[1] for it in live if it[0] == "patch"]
        _, [replayed, *_] = await link.ask(2, [*start, patches, [idle, idle]])
    assert live[-1][0] == "return"
    assert replayed[-1] == live[-1]
    assert len(json.dumps(patches)) < 1000
