"""What the node is told of an earlier result when the code uses its key again."""

import asyncio

from test_results import ok
from test_revocation import hold, live

from tidewater import Flow


def receipts(commands: list[list[object]]) -> list[object]:
    return [it[1] for it in commands if it[0] == "patch"]


async def test_a_result_that_came_through_a_gather_is_taken_for_a_task_made_afterwards() -> None:
    async def code(flow: Flow) -> None:
        await asyncio.gather(hold(flow), flow.sleep(1))
        await asyncio.gather(hold(flow), hold(flow))

    assert receipts(await live(code, ok(1), ok(2))) == ["tidewater.taken 1"]


async def test_a_result_of_a_group_that_the_code_has_left_is_taken() -> None:
    async def code(flow: Flow) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(hold(flow))
        await asyncio.gather(hold(flow))

    assert receipts(await live(code, ok(1))) == ["tidewater.taken 1"]


async def test_a_result_in_an_unread_task_is_held_until_the_code_reads_it() -> None:
    async def code(flow: Flow) -> None:
        first = asyncio.create_task(hold(flow))
        await flow.sleep(1)
        await hold(flow)
        await first
        await hold(flow)

    assert receipts(await live(code, ok(2), ok(1))) == ["tidewater.held 2"]
    assert receipts(await live(code, ok(2), ok(1), ok(3))) == ["tidewater.taken 2", "tidewater.taken 3"]


async def test_nothing_is_told_of_a_result_that_only_another_task_has_had() -> None:
    async def code(flow: Flow) -> None:
        async def elsewhere() -> None:
            await hold(flow)

        first = asyncio.create_task(elsewhere())
        await flow.sleep(1)
        await hold(flow)
        await first

    assert receipts(await live(code, ok(2), ok(1))) == []
