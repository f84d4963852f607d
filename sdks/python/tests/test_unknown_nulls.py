from dataclasses import dataclass, field
from typing import ClassVar

import pytest
from stand_in import connected

from tidewater import Service


@dataclass
class Item:
    id: int
    count: int = 1
    retired_fields: ClassVar = ["fax"]


@dataclass
class Note:
    text: str
    tax: int | None = None


@dataclass
class Cart:
    items: list[Item | Note]
    saved: dict[str, Item] = field(default_factory=dict)
    notes: list[Note] = field(default_factory=list)


ONE, TWO = {"id": 1, "count": 1, "tax": None}, {"id": 2, "count": 1}


async def rewritten(items, cart, into="row"):
    service = Service("s")
    rows = {name: service.value(name, Cart) for name in ("row", "other")}

    @service.handler
    async def change(state):
        await state.get(rows["row"])
        state.set(rows[into], cart)

    async with connected(service) as link:
        reply = await link.ask(1, ["step", "s/change", "k", "1.1.1/0", {"rows": {"row": [{"items": items}]}}, None])
    return reply[1][-1][-1]["items"] if reply[0] == "done" else reply[0]


@pytest.mark.parametrize(
    "cart",
    [
        Cart([Item(1, 5), Item(2), Item(3)]),
        Cart([Item(1, 5)]),
        Cart([Item(2), Item(1, 5)]),
        Cart([Item(2, 5), Item(1, 5)]),
        Cart([Item(2)], saved={"later": Item(1)}),
    ],
)
async def test_a_step_waits_if_it_may_have_moved_an_item_with_an_unknown_null(cart):
    assert await rewritten([ONE, TWO], cart) == "unfit"


@pytest.mark.parametrize(
    ("items", "cart", "expected"),
    [
        ([ONE, TWO], Cart([Item(2)], notes=[Note("removed")]), [TWO]),
        ([ONE, TWO], Cart([Item(2), Item(1)]), [TWO, ONE]),
        ([ONE, TWO, TWO], Cart([Item(1), Item(3)]), [ONE, TWO | {"id": 3}]),
        ([ONE, ONE | TWO], Cart([Item(1, 5), Item(2, 5)]), [ONE | {"count": 5}, ONE | {"id": 2, "count": 5}]),
        ([{"id": 1, "fax": None}], Cart([Item(2), Item(2)]), [TWO, TWO]),
        ([ONE], Cart([Item(1), Note("gift")]), [ONE, {"text": "gift", "tax": None}]),
    ],
)
async def test_a_step_goes_on_if_each_unknown_null_is_kept_or_was_removed(items, cart, expected):
    assert await rewritten(items, cart) == expected


async def test_an_item_that_is_copied_to_another_row_keeps_its_unknown_null():
    assert await rewritten([ONE], Cart([Item(1)]), into="other") in ([ONE], "unfit")
