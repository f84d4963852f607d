import asyncio
import sys

from stand_in import connected

from tidewater import Service, State

service = Service("s")
row, note = service.value("row", int), service.value("note", int)


@service.handler(name="read")
async def read(state: State) -> None:
    await state.get(row)


@service.handler(name="leave")
async def leave(state: State, turns: int) -> None:
    async def write() -> None:
        for _ in range(turns):
            await asyncio.sleep(0)
        state.set(note, turns)

    await state.get(row)
    tasks.append(asyncio.create_task(write()))


tasks: list[asyncio.Task[None]] = []


async def batch(name: str, steps: int) -> tuple[list[list[object]], int]:
    """All the steps' reads are answered at once. Gives their replies, and how many calls Python made for those."""
    calls, ids = 0, range(1, steps + 1)

    def count(*_: object) -> None:
        nonlocal calls
        calls += 1

    async with connected(service, window=steps) as link:
        for id in ids:
            assert (await link.ask(id, ["step", name, f"k{id}", f"r/{id}", {}, id % 5]))[0] == "read"
        for id in ids:
            link.send(id, ["value", [1]])
        sys.setprofile(count)
        try:
            return [await link.next(id) for id in ids], calls
        finally:
            sys.setprofile(None)


async def test_a_step_costs_no_more_in_a_large_batch() -> None:
    (_, few), (_, many) = await batch("s/read", 50), await batch("s/read", 1000)
    assert many / 1000 < 2 * few / 50


async def test_each_step_of_a_large_batch_waits_for_its_own_task() -> None:
    replies, _ = await batch("s/leave", 300)
    assert replies == [["done", [["set", "note", None, id % 5]], None] for id in range(1, 301)]
