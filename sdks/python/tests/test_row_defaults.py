import time
import uuid
from dataclasses import dataclass, field, make_dataclass
from typing import Annotated, Any, Literal, Optional, TypedDict

import pydantic
import pytest
from stand_in import connected
from test_round_trips import as_dataclass, as_model

from tidewater import Service, Signal


async def reply_to(code, hint, stored=None, step="1.1.1/0", **options):
    service = Service("s")
    row = service.value("row", hint, **options)

    @service.handler
    async def use(state):
        return await code(state, row)

    async with connected(service) as link:
        return await link.ask(1, ["step", "s/use", "k", step, {"rows": {"row": [stored]}}, None])


async def ticket(state, row):
    return str((await state.get(row)).ticket)


def as_post_init(kind, factory):
    def fill(self):
        self.ticket = self.ticket or factory()

    return make_dataclass("Order", [("ticket", kind | None, None)], namespace={"__post_init__": fill})


@pytest.mark.parametrize("step", ["1.1.1/0", None])
@pytest.mark.parametrize(
    "hint",
    [
        as_dataclass(uuid.UUID, uuid.uuid4),
        as_model(uuid.UUID, uuid.uuid4),
        as_post_init(uuid.UUID, uuid.uuid4),
        as_dataclass(int, lambda: int(time.time())),
    ],
)
async def test_no_step_or_query_reads_a_row_that_lacks_a_field_with_a_changing_default(hint, step):
    kind, why = await reply_to(ticket, hint, {}, step)
    assert (kind, "`ticket`" in why, "differ at each reading" in why) == ("unfit", True, True)


@pytest.mark.parametrize("declare", [as_dataclass, as_model])
async def test_a_row_is_read_and_not_written_if_it_has_the_field_or_the_default_is_constant(declare):
    read = [["get", "row", None]]
    assert await reply_to(ticket, declare(float, time.time), {"ticket": 0.5}) == ["done", read, "0.5"]
    assert await reply_to(ticket, declare(float, float), {}) == ["done", read, "0.0"]


NULLABLE = [int | None, Optional[int], Annotated[int | None, "fee"], Literal[5, None], Any]  # noqa: UP045


def with_default(hint, default):
    yield make_dataclass("Account", [("fee", hint, default)])
    yield pydantic.create_model("Account", fee=(hint, default))
    if default is not None:
        yield make_dataclass("Account", [("fee", hint, field(default_factory=lambda: default))])
        yield pydantic.create_model("Account", fee=(hint, pydantic.Field(default_factory=lambda: default)))


def services_with(hint):
    async def takes(_, input: hint): ...

    async def gives(_) -> hint: ...

    for declare in [
        lambda it: it.value("row", hint),
        lambda it: it.table("rows", dict[str, list[hint]]),
        lambda it: it.value("row", TypedDict("Outer", {"inner": hint | None})),
        lambda it: it.value("row", pydantic.create_model("Outer", inner=(hint, ...))),
        lambda it: it.handler(takes),
        lambda it: it.workflow(gives),
        lambda it: it.idempotent("effect", call=gives),
        lambda it: it.workflow(signals=[Signal("go", hint)])(as_workflow),
    ]:
        declare(service := Service("s"))
        yield service


async def as_workflow(_): ...


@pytest.mark.parametrize("hint", NULLABLE)
def test_a_field_that_may_be_none_has_no_other_default(hint):
    for kind in with_default(hint, 5):
        for service in services_with(kind):
            with pytest.raises(TypeError, match=r"`Account\.fee` may be None"):
                service._describe()
    for kind in [*with_default(hint, None), *with_default(int, 5)]:
        for service in services_with(kind):
            service._describe()


@dataclass
class Item:
    id: int


def store(value):
    async def code(state, row):
        try:
            state.set(row, value)
        except ValueError:
            return "caught"

    return code


@pytest.mark.parametrize(("hint", "value"), [(Any, {"id": 1}), (Any, [[{}]]), (list, [{}]), (list[dict] | None, [{}])])
async def test_a_row_with_no_declared_fields_holds_an_object_only_if_it_is_unchecked(hint, value):
    kind, why = await reply_to(store(value), hint)
    assert (kind, "unchecked=True" in why) == ("unfit", True)
    assert await reply_to(store(value), hint, unchecked=True) == ["done", [["set", "row", None, value]], None]


@pytest.mark.parametrize(
    ("hint", "value"), [(Any, [1, "a"]), (dict[str, int], {"a": 1}), (list[Item], [Item(1)]), (Item | None, Item(1))]
)
async def test_any_other_row_is_written(hint, value):
    assert (await reply_to(store(value), hint))[::2] == ["done", None]


@pytest.mark.parametrize("hint", [dict, dict[str, Any], pydantic.RootModel[dict]])
def test_a_row_that_could_hold_only_such_objects_is_refused_at_the_start(hint):
    service = Service("s")
    service.table("rows", hint)
    with pytest.raises(TypeError, match="unchecked=True"):
        service._describe()
