from dataclasses import dataclass

from stand_in import connected

from tidewater import Service, State


@dataclass
class Item:
    id: int
    note: str | None


async def test_a_stored_input_loses_only_the_unknown_nulls_that_the_node_says_no_build_has() -> None:
    service = Service("s")
    row = service.value("row", Item)

    @service.handler
    async def store(state: State, item: Item) -> None:
        state.set(row, item)

    hints, item = {"rows": {".stray-nulls": [["error", "note"]]}}, {"id": 1, "note": None, "fee": None}
    async with connected(service) as link:
        _, uses, _ = await link.ask(1, ["step", "s/store", "k", "1.1.1/0", hints, item | {"error": None}])
    assert uses == [["set", "row", None, item]]
