"""A workflow finds its own tasks and coroutines where asyncio shows them, and none of the SDK's."""

import asyncio
import sys

import pytest
from test_results import call, ok, vote
from test_revocation import live
from test_workflows import decide


async def test_a_task_gives_back_its_coroutine():
    async def code(flow):
        names = {call(flow): "first"}
        (task,), _ = await asyncio.wait(map(asyncio.create_task, names))
        return names[task.get_coro()]

    assert (await live(code, ok(1)))[-1] == ["return", "first"]


async def test_the_clean_up_of_a_generator_is_not_among_all_tasks():
    async def code(flow):
        async def pages():
            try:
                yield
            finally:
                await flow.sleep(1)

        await anext(pages())
        task = asyncio.create_task(call(flow))
        await asyncio.gather(*(others := asyncio.all_tasks() - {asyncio.current_task()}))
        return others == {task}

    assert (await decide(code, ok(1)))[1][-1] == [["return", True]]


async def test_a_task_that_the_loop_did_not_make_may_sleep_and_set_a_label():
    async def remind(flow):
        await flow.sleep(1)
        await asyncio.sleep(1)
        flow.label("stage", "late")

    async def code(flow):
        await asyncio.Task(remind(flow), loop=asyncio.get_running_loop())

    assert await live(code, ok(1), ok(2)) == [["label", "stage", "late"], ["return", None]]


async def test_a_task_that_the_loop_did_not_make_is_told_why_it_cannot_call():
    async def code(flow):
        await asyncio.Task(call(flow), loop=asyncio.get_running_loop())

    kind, why = await live(code, ok(1))
    assert kind == "unfit"
    assert "`asyncio.create_task`" in why


async def test_a_task_that_the_loop_did_not_make_waits_for_its_signal():
    async def code(flow):
        watch = asyncio.Task(flow.signal(vote), loop=asyncio.get_running_loop())
        await asyncio.wait([watch], timeout=5)
        return watch.done()

    assert (await live(code, ok(1)))[-1] == ["return", False]


@pytest.mark.skipif(sys.version_info >= (3, 12), reason="a later `wait_for` makes no task")
async def test_a_task_that_the_loop_did_not_make_may_call_through_wait_for():
    async def limited(flow):
        await asyncio.wait_for(call(flow), 5)

    async def code(flow):
        await asyncio.Task(limited(flow), loop=asyncio.get_running_loop())

    assert (await live(code, ok(2)))[-1] == ["return", None]
