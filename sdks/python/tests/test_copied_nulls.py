from dataclasses import dataclass, field, replace
from typing import ClassVar, TypedDict

import pydantic
import pytest
from stand_in import connected

from tidewater import Service


@dataclass
class Item:
    id: int
    count: int = 1
    retired_fields: ClassVar = ["fax"]


@dataclass
class Cart:
    items: list[Item]
    saved: dict[str, Item] = field(default_factory=dict)


def item(id, count=1, **more):
    return {"id": id, "count": count, **more}


async def written(code, rows, input=None, kind=Item, holder=list[Item]):
    """Gives the rows `a` and `b` and the input to `code`, and writes its result to `b`."""
    service = Service("s")
    a, b = (service.value(name, holder) for name in "ab")

    @service.handler
    async def change(state, given: kind | None):
        state.set(b, code(await state.get(a), await state.get(b), given))

    hints = {"rows": {name: [rows[name]] if name in rows else [] for name in "ab"}}
    async with connected(service) as link:
        reply = await link.ask(1, ["step", "s/change", "k", "1.1.1/0", hints, input])
    return reply[1][-1][-1] if reply[0] == "done" else reply[0]


def counted(it):
    it.count += 1
    return it


class Model(pydantic.BaseModel, extra="forbid"):
    id: int
    count: int


class Typed(TypedDict):
    id: int
    count: int


@pytest.mark.parametrize("kind", [Item, Model, Typed])
async def test_an_input_that_is_stored_keeps_its_unknown_null(kind):
    rows, input = {"b": [item(1)]}, item(2, tax=None)
    assert await written(lambda _, b, it: [*b, it], rows, input, kind, list[kind]) == [item(1), input]
    assert await written(lambda _, __, it: it, {"b": item(1)}, input, kind, kind) == input


async def test_a_null_that_the_input_has_retired_or_reads_under_an_alias_is_not_stored():
    class Aliased(pydantic.BaseModel):
        note: str | None = pydantic.Field(validation_alias=pydantic.AliasChoices("note", "remark"))

    assert await written(lambda _, __, it: [it], {}, item(1, fax=None)) == [item(1)]
    assert await written(lambda _, __, it: it, {}, {"remark": None}, Aliased, Aliased) == {"note": None}


async def test_an_input_that_cannot_be_written_is_read_though_it_has_a_null():
    @dataclass
    class Incomparable:
        note: str | None

        def __post_init__(self):
            del self.note

    assert await written(lambda *_: [], {}, {"note": None}, Incomparable) == []


async def test_an_equal_copy_of_an_input_keeps_its_unknown_null():
    assert await written(lambda _, __, it: [replace(it)], {}, item(2, tax=None)) == [item(2, tax=None)]


@pytest.mark.parametrize("copy", [lambda it: it, replace])
async def test_an_input_may_take_the_place_of_an_item_with_an_unknown_null(copy):
    rows, input = {"b": [item(1, tax=None), item(2)]}, item(3, tax=None)
    assert await written(lambda _, b, it: [b[1], copy(it)], rows, input) == [item(2), input]


async def test_an_item_that_is_changed_and_moved_to_another_row_keeps_its_unknown_null():
    rows = {"a": {"items": [item(1, tax=None), item(2)]}}
    cart = await written(lambda a, *_: Cart([a.items[1]], {"x": counted(a.items[0])}), rows, holder=Cart)
    assert cart == {"items": [item(2)], "saved": {"x": item(1, 2, tax=None)}}


async def test_an_item_that_is_changed_in_place_makes_no_step_wait():
    rows = {"b": [item(1, tax=None), item(2), item(3, tax=None)]}
    assert await written(lambda _, b, __: [counted(b[0])], rows) == [item(1, 2, tax=None)]
    items = await written(lambda _, b, __: [Item(4), b[2], counted(b[0])], rows)
    assert items == [item(4), item(3, tax=None), item(1, 2, tax=None)]


async def test_an_item_gets_no_null_from_the_one_whose_value_it_takes():
    rows = {"b": [item(1, 2, tax=None), item(1)]}
    assert await written(lambda _, b, __: [counted(b[1])], rows) == [item(1, 2)]


async def test_what_is_no_copy_gets_no_null():
    assert await written(lambda *_: [Item(2)], {"a": [item(1, tax=None)]}, item(3, tax=None)) == [item(2)]
    assert await written(lambda *_: [Item(1)], {"b": [item(1)]}, item(1, tax=None)) == [item(1)]
    assert await written(lambda *_: Item(1), {"a": item(1, tax=None), "b": item(2)}, holder=Item) == item(1)


@pytest.mark.parametrize(("null", "expected"), [("tax", "unfit"), ("fax", [item(1)])])
async def test_a_step_waits_if_a_new_item_equals_one_of_another_row_unless_its_null_is_retired(null, expected):
    assert await written(lambda *_: [Item(1)], {"a": [item(1) | {null: None}]}) == expected


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Known issue: journal/bugs/null-comes-back-as-default.md")
async def test_a_changed_copy_of_an_item_in_another_row_keeps_its_unknown_null():
    items = await written(lambda a, *_: [replace(a[0], id=2)], {"a": [item(1, tax=None)]})
    assert items in ([item(2, tax=None)], "unfit")
