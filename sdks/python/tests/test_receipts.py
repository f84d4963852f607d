"""What the node is told of an earlier result when the code uses its key again."""

import asyncio

import pytest
from test_results import ok
from test_revocation import hold, live

from tidewater import Flow
from tidewater._futures import Task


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


async def test_a_result_that_was_told_as_held_is_seen_once_another_task_has_had_it() -> None:
    async def code(flow: Flow) -> None:
        async def read() -> None:
            await first

        first = asyncio.create_task(hold(flow))
        await flow.sleep(1)
        second = asyncio.create_task(hold(flow))
        reader = asyncio.create_task(read())
        await flow.sleep(1)
        await asyncio.gather(hold(flow), hold(flow), second, reader)

    assert receipts(await live(code, ok(2), ok(1), ok(3))) == ["tidewater.gather", "tidewater.seen 2"]


async def test_a_new_task_does_not_look_at_the_tasks_of_earlier_groups(monkeypatch: pytest.MonkeyPatch) -> None:
    looks = 0

    def count(task: Task, name: str) -> object:
        nonlocal looks
        looks += name == "results"
        return object.__getattribute__(task, name)

    async def idle() -> None:
        pass

    async def code(flow: Flow) -> None:
        for _ in range(200):
            async with asyncio.TaskGroup() as group:
                group.create_task(idle())

    monkeypatch.setattr(Task, "__getattribute__", count)
    assert await live(code) == [["return", None]]
    assert looks < 200 * 10
