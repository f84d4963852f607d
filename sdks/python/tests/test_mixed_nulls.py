from typing import Any, NotRequired, TypedDict

from stand_in import connected

from tidewater import Service, State


class Item(TypedDict):
    id: int


class Taxed(Item):
    tax: NotRequired[int]


async def test_a_null_that_a_rows_type_would_misread_does_not_cost_an_input_its_other_nulls() -> None:
    service = Service("s")
    row: Any = service.value("row", Taxed)

    @service.handler
    async def store(state: State, item: Item) -> None:
        state.set(row, item)

    async with connected(service) as link:
        _, uses, _ = await link.ask(1, ["step", "s/store", "k", "1.1.1/0", {}, {"id": 1, "tax": None, "fee": None}])
    assert uses == [["set", "row", None, {"id": 1, "fee": None}]]
